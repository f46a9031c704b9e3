# A node that was dropped with a full disk never rejoined

**Found by** one run of `store/bulk-load-fills-disks-for-good` on busy cores. `store/dropped-node-stays-full` sets the same state up on purpose.

**How it showed.** The node had 22 MB free. All rows were deleted, and its partitions stayed on two machines.

**Cause.** A node with under half of its reserve could neither catch up nor take a copy, so it never heard of the deletes. It may not delete its old copies until their partitions are whole, which among three nodes needs that node.

**Fix.** The managers recall such a former once its replicas would fit at the size that they have elsewhere. Its primary sends a copy, since the entries that it has missed may add much before they delete. The node takes a copy that is smaller than the state that it replaces, if it fits in half of the free space. The old state stays until then. The memory store now knows its checkpoints' sizes after a restart.

**Not chosen.** Letting the node delete its old copies first. That needs no free space, but could destroy the last copy if both members then failed.

**Test.** `DiskSpaceTest.aNodeThatWasDroppedWithAFullDiskRejoinsOnceTheRowsAreDeleted`, and that script.

**Cost and limits.** Such a node copies even the partitions that have not shrunk, and it needs feature level 2. A disk with no room for the smallest copy counts as failed, as before. Peers with the memory store and roomy disks report their smaller size only after their next checkpoints, which the test's first form waited for in vain.
