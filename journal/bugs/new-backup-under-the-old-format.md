# A backup with new rows still had the old format number

**Found by** a tester, on real processes. The `restore` of e2c9c0e7 took a backup of a service with an `Outbox`, closed its target, and failed at every run.

**Cause.** Snapshots and archives may hold rows of feature level 2, and the manifest still said format 3.

**Fix.** It says 4, which e2c9c0e7 refuses before it changes anything. A resumed archive of an earlier format gets that number first. The number does not depend on the cluster's level, since that may rise while an archive runs.

**Cost.** Earlier tools refuse every directory that this one has written to. The new `restore` still fills a cluster of e2c9c0e7.

**Tests.** `BackupClaimsTest.earlierReleasesCanTellThatThisOneHasWrittenToADirectory`, and `commands/new-backup-jams-a-cluster-of-the-last-release` with `TOOL=old`.
