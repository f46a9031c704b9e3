# A passing read error ended a new log keeper's fetch for good

**Found by** a tester of the fixes to the logs.

**How it showed.** A keeper's disk was lost, and for some seconds the last node could not read one sector of its log. The next keeper never got the earlier writes, so they had one copy.

**Cause.** An empty answer tells a node to take a copy instead, which a keeper cannot. And the last node soon made a checkpoint past the sector, and dropped its log through there.

**Fix.** The primary answers a keeper only once the entries can be read. A log that keeps all drops unread entries only when somebody else asks for them.

**Cost.** None on the write path.

**Tests.** `BadSectorTest.aNewLogKeeperFetchesTheEarlierWritesOnceTheErrorHasPassed` and `leads/passing-read-error-ends-a-new-keepers-fetch`.
