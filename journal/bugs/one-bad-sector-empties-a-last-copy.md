# One flipped bit cost a last copy all its keys

**Found by** a tester, on real processes.

**How it showed.** With one wrong bit in the request ids, the last node gave up its state, and `recover` started 100,000 rows empty. With one in a heap service's state, none of 100 keys could be read. Two replicas with one bad block each never made a whole one.

**Cause.** A node held these bytes once. A run's root was a twin that nobody had reported.

**Fix.** [Parity](../parity.md) restores the sector. Work that needs it waits meanwhile.

**Tests.** `DamagedRowsTest.oneBadSectorCostsALastCopyNothing` and `twoCopiesThatAreDamagedInDifferentRowsMakeAWholeOne`, whose seven cases fail without the fix, and `ParityTest`. The earlier stories now delete the parity as well, so they still cover damage that stays.

**Cost.** See the design.
