# A backup at the old address claimed every write

**Found by** a tester, on real processes. After a planned switch, the regular backup exited with 0 and named the present. It lacked 40 of 40 writes made through that address.

**Cause.** Only a lasting archive asked for a successor, only partition 0, and only after it had saved everything.

**Fix.** Every position that a backup must reach comes from `Partitions.servedEnd`, which refuses a partition with a successor. The end of a resumed archive stands still until every partition has passed that.

**Cost.** A cluster that has handed over can be exported, but not backed up.

**Test.** `BackupClaimsTest.neitherAStandbyNorAClusterThatHasHandedOverIsSaved`.
