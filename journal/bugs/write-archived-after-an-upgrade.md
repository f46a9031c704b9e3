# A write that was archived only after an upgrade counted as the new version's

**Found by** `BackupHistoryTest`, which failed now and then: `restore --at` a time before the upgrade refused the earlier version. The test had been made to wait for the archive, which hid the bug. That wait is gone again.

**Cause.** Each run of entries got the schema that was enabled when it was fetched, and the archive never went back to an earlier one.

**Fix.** A term ends with its primary's process. A primary whose own code adds nothing to the enabled schema says so in each answer, and that schema then covers its term and all before, whenever their entries are fetched. The archive stores each run's schema. Its format is the same.

That left the terms whose primaries the archive never heard. The version at which the managers enable a schema says nothing of them, since the terms of a restart begin on both sides of it. But no term has run code that is admitted after it began. So when the first node comes with more than is enabled, the managers put the schema so far, and their version, into the lineage. A reader takes that as one more cover.

**What is left.** Only the latest upgrade is noted, and none of a class in `lib/`, which has no versions. If an archive misses two, or a whole term in the midst of one, those writes count as the later version's.

**Cost.** An idle partition's answer carries the schema too. After an upgrade that adds to it, the enabled schema is about twice as long.

**Tests.** `BackupHistoryTest.aWriteThatIsArchivedOnlyAfterAnUpgradeIsStillTheEarlierVersions` and `soIsOneOfATermThatTheArchiveMissedWhole`.
