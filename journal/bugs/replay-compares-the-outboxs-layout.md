# `replay` blamed sound writes that sent messages, and read keys of other partitions

**Found by** a tester of release 0.7, with `checks/bugs/user/replay-blames-messages-after-a-burst`, `checks/bugs/user/replay-blames-messages-from-before-level-3`, `checks/bugs/user/replay-answers-a-read-from-the-wrong-partition`.

**Showed as** "changes other rows than it did in production" for the very same jar, and a count of 0 for a key with a message.

**Cause.** It compared the outbox's rows, which depend on the release, the level and the backlog. It never asked where a key belongs.

**Fix.** It compares the messages between each pair of keys, in order, and the other rows. A key of another partition is refused. A backup knows the number of partitions. A directory does not, but each logged key narrows its range, and a key is refused if no number in that range fits. If only some do, a note says so. That is always the case for a foreign key and partition 0, since the number might be 1.

**Test.** `ReplayOfMessagesTest`, `PartitionCountsTest`.

**Cost.** None for nodes.
