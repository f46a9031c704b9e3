# A write that was archived only after an upgrade counted as the new version's

**Found by** `BackupHistoryTest`, which failed now and then: `restore --at` a time before the upgrade refused the earlier version. The test had been made to wait for the archive, which hid the bug. That wait is gone again.

**Cause.** Each run of entries got the schema that was enabled when it was fetched, and the archive never went back to an earlier one.

**Fix.** A term ends with its primary's process. A primary whose own code adds nothing to the enabled schema says so in each answer, and that schema then covers its term and all before, whenever their entries are fetched. The archive stores each run's schema. Its format is the same.

**What is left.** If the archive never hears from a term's primary or a later one before the upgrade, that term's writes count as the new version's. The restore is then refused, and works onto the new version. Closing that needs the schema in the log, at some kilobytes for each partition at each failover. The version at which the managers enabled a schema cannot stand in for it, since the terms of a restart begin on both sides of it.

**Cost.** An idle partition's answer carries the schema too.

**Tests.** `BackupHistoryTest.aWriteThatIsArchivedOnlyAfterAnUpgradeIsStillTheEarlierVersions`, and for what is left `soIsOneOfATermThatTheArchiveMissedWhole`.
