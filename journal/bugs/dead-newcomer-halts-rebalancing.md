# One dead node halted all rebalancing

**Found by** a tester in the emulator. A node that had just joined died, and for 60 s no other newcomer got a replica.

**Cause.** Replicas were not evened out while any partition lacked one, which lasts for `copy_delay`.

**Fix.** Only the nodes that are still owed their replicas are left out. See [disk space](../disk-space.md#rebuilding-on-many-nodes).

**Test.** `DiskSpaceTest.aDeadNewcomerDoesNotKeepAnotherFromItsShare`.
