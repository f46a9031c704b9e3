# A copy of a cleanly stopped manager was believed

**Found by** the review of [restored managers](restored-managers-lose-writes.md), and shown on real processes.

**How it showed.** The managers were stopped, copied with `cp -a`, and started. One node went on alone and saved writes. Then the copies were put back, and only the other two nodes were started. They served without those writes.

**Cause.** The record of a clean stop spares the wait for absent nodes, and a copy has it too.

**Fix.** Each run notes the inode number and change time of a new file. No tool can copy those. If they differ at the next start, the record is dropped, and the managers wait as after a power loss.

**Rejected.** Comparing the record's change time with the time of the stop: a copy is often made within the same second. The inode number alone: a file system reuses it.

**What remains.** A snapshot of the whole volume is the same in every bit, and the run is then that of a planned reboot with one node late, in which P4 demands service.
`RestoredManagersTest.aColdImageIsFoundOutThoughNoNodeThatIsUpHasHeardOfMore` is still expected to fail.

**Cost.** Four syncs at a manager's start. If most managers' files get another owner or mode during a planned reboot, as some volume drivers do, a node that is away then holds its partitions up.

**Later.** The record and this check were deleted. Managers now wait for their nodes after every reboot, which also ends what remained. Files that an earlier release left are ignored.
