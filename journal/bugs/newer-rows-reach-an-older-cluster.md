# Rows of level 3 reached a cluster below it

**Found by** a tester of release 0.7, on real processes. A restore or a standby brought an erasure or a consumer group into a cluster that could go back to release 0.6, whose commands then failed. A planned switch also handed over to a cluster in which groups did not work.

**Cause.** Each way in had its own list of newer rows, and nobody had added level 3's. A source waited for its standby's build, and not for its enabled level.

**Fix.** `RowLevels` gives each kind of row its level, in a switch that does not compile without a case for a new space. Restores and standbys refuse what is above their cluster's. A standby tells its source its enabled level, for which that waits. `standby` and a planned `promote` refuse a cluster below the source's level before they change anything. A backup's format rises with the build's level, since the `restore` of release 0.7 has no such check.

**Cost.** A restore into a cluster below its build's level reads the backup once more. Release 0.7 refuses the backups that this build has written or resumed. A source of release 0.7 does not wait, so its standby may stop until it is upgraded.

**Test.** `StandbyLevelTest`, `LowerLevelTest` and `checks/bugs/upgrades/last-release-takes-a-backup-of-level-4`.
