# A cache in a field passed exploration

**Found by** a tester, as a lead that nobody had followed.

**It is no bug.** Four `Store` services were explored with seeds 1 to 6. A correct cache of the rows passed all six, as it should. A state kept only in a field, a cache that writes do not refresh, and a cache in a static field each failed all six as "not linearizable". The tester's own service was not at hand.

**Test.** `OwnServiceTest.aCachePassesAFailoverAndAStateThatIsOnlyInAFieldDoesNot`.
