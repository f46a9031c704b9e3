# A sweep of old ids dropped the results of fresh writes

**Found by** a tester, with `callers/sweep-of-old-ids-drops-fresh-large-results`. 23 of 76 results of 512 KiB were gone after a third of their window, so a retry got `UNKNOWN`.

**Cause.** The sweep empties slots of an open-addressed table, and then looked up the owners of large results before it had closed those holes. A live client behind a hole counted as forgotten.

**Fix.** The table is rebuilt first. Nothing else looks into it in between.

**Test.** `RequestIdsTest.aSweepOfOldClientsKeepsTheHugeResultsOfFreshOnes`.
