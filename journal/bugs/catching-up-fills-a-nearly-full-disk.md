# A nearly full node caught up until its disk was full, and never rejoined

**Found by** `DiskSpaceTest.aNodeThatWasDroppedWithAFullDiskRejoinsOnceTheRowsAreDeleted`, once a change elsewhere had shifted its timing.

**How it showed.** A returning node had three quarters of its reserve free, and had missed half a reserve of writes. It caught up, and was left with 11 bytes. After the deletes not even the smallest copy fitted.

**Cause.** The managers let a node learn if half of its reserve was free, whatever it had missed.

**Fix.** Half of the reserve must be left once its replicas are as large as the other nodes'. That is an estimate from the usual size, which is exact only where all nodes hold the same partitions. It applies only to a former that is short of room.

**Tried first.** The learner stopped taking entries once its log had used the room. Its checkpoints then grew by as much again, and the disk still ended up full.
