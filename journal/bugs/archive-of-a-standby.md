# An archive went on when its cluster became a standby

**Found by** a tester, on real processes. Its restore exited with 0. Ten messages were lost, and ten arrived without their sending write.

**Cause.** A cut knew only that a restore's steps close a partition, and took any other write for its opening.

**Fix.** `RoleChanges` tells from a restore's step or any transition whether the partition is loading, and nothing else changes that. A cut in that state is refused, and an archive ends when its cluster is made a standby.

**Cost.** None.

**Test.** `BackupClaimsTest.neitherAStandbyNorAClusterThatHasHandedOverIsSaved`.
