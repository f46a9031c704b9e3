# A rebuild counts an empty learner as lost

**Found by** exploration. Seeds 1200009966, 1200032932 and 1200048359 break the check of retention: "is intact, yet lost". So did seed 2305, later.

**Cause.** A learner becomes a doubted voucher before it has stored anything of the partition. Then the managers are rebuilt. A node's inventory calls a partition
intact only if the node stores a configuration of it, so `RebuiltState` marks that voucher as lost. By the [rule for witnesses](../one-rule-for-witnesses.md),
the partition then waits for `recover`. In seed 1200032932 the learner's disk is unharmed. In the other two it had been rolled back, though the checker counts it as intact.

**Effect.** A wait. The node has no copy to lose, and a lost voucher cannot let a partition go on. All three partitions had to wait for another reason too.
With this one alarm taken out, the first two seeds pass, and read every key back. The third breaks only P4, on disks that take
[800 ms for a sync](recovery-on-a-slow-disk.md). Before that, its operator accepts empty starts while later crashes keep the nodes with copies down.

**Fix.** Such a voucher stays doubted if it answers from its disk, is not known to be rolled back, and stores nothing of the partition. It then answers the takeover from an empty log, as it would without a rebuild.

We first held that this needed proof that the node had lost nothing. But there are three ways to store nothing after an acknowledgement, and each is covered.
Damage that cannot be traced gives the disk a new id. An unseen rollback is what "doubted" means. A deletion takes a later configuration, and if there may be one, the partition gets no members.
A node that the last configuration still names as a learner must store that configuration, since only that denies a later one.

**That fix could lose a write.** A second reader found a fourth way: a rollback that only the node's own proof shows. Its inventory said so by calling no partition intact, which says nothing of a partition
that it no longer holds. Its registration normally makes up for that, but a power loss before it takes the proof away. With every member restored from an image too, and a last manager that had been down since,
the partition went on without a saved write, where it used to wait. The inventory now carries the proof's verdict. No release had this.

**One case remained.** In seed 3100030907 every manager is lost, and only they knew that the learner had become a voucher. No node can tell the rebuild, so it counted as lost, and such a partition needs `recover` anyway.
For a while the check excused that. Now the rebuild calls a blank learner doubted too, and the excuse is gone. Such a learner still cannot deny a later configuration, so the partition gets no members. `OpenSeedsTest` has the seed.

**Tests.** `RebuildBesideAnEmptyLearnerTest` has a seed and stories for both.
