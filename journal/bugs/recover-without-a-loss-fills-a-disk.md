# A `recover` that lost nothing fills a returning node's disk

**Found by** a tester of [setting given-up writes aside](recover-erases-a-sound-history.md), on real processes: `recover-without-a-loss-fills-a-returning-disk`. A node came back after the log had turned over, set all its 166 MB aside, and was nearly full. 159 of 280 writes were dropped.

**Cause.** Once the floor had risen, nothing said where the history had forked, so the node kept all.

**Fix.** From feature level 2, the configuration keeps the entry that the recovery went on from, at the head of its list of openings. No format changes. A copy that ends in that entry's term sets aside only what follows it. After 30 more terms that begin with a restart, the entry is forgotten.

**Test.** `GivenUpTest.norIsThatOfANodeThatReturnsLongAfterARecoveryWithoutALoss`.

**Left.** The alarm about a full disk does not name the `given-up-N` files.
