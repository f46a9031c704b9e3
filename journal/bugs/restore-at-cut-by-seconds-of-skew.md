# A clock that was 40 s ahead made `restore --at` drop writes in silence

**Found by** a tester, on real processes. It named the time that was asked for, and lacked 100 of 100 writes from 2 to 7 s earlier.

**Cause.** A difference of under a minute between a write's logged time and its arrival in the archive was overlooked.

**Fix.** If a write that is left out arrived before the time, and was logged over a second later than that, the restore names an earlier time and says why. Refusing would have barred every time of a busy cluster whose archiving machine is two seconds behind.

**Cost.** None.

**Test.** `ArchiveCutTest.aWriteThatWasLoggedSecondsAheadShowsInTheTimeThatIsReported`.
