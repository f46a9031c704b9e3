# Copies that began together took a node's whole reserve

**Found by** exploration, in seed 10600011292.

**How it showed.** Two of four nodes failed, and the logs of the other two stopped for want of room. Their partitions served nothing, even once nodes were added.

**Cause.** Thirteen copies were admitted within a millisecond, down to exactly half of a reserve of 10 MB. Nothing had counted their parity, the entries that followed them, or the memtables. Merges then took what was left: each asked for half of the free space, and the files that they free go only once the list is saved. The disk was full 1.6 s later, also in timings that passed.

**Fix.**

- Copies that run together leave the whole reserve. One alone may use half of it, once the disk has been read since the last.
- A copy counts for an eighth more than its size, beside what the store has yet to write.
- Merges leave admitted copies their room, and count twice what has been written since the last reading.

**Tests.** `SpaceGaugeTest.copiesThatBeginTogetherLeaveTheReserveAndOneAloneHalfOfIt`, and the 100 timings of `OpenSeedsTest.copiesLeaveTheLogsOfNearlyFullNodesRoom`.

**Cost and limits.** In the reserve a loop takes ten copies a second at most. In some timings the disk still nearly fills, by [runs that leave shared files](full-node-after-a-partial-delete.md).
