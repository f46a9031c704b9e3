# A restart kept a heap service out for 30 s, as many short replays added up

**Found by** a tester of services, on real processes, also on 6434e623.

**How it showed.** 128 partitions had taken writes of 5 ms for 100 s. After a restart of all nodes, or of one at a time, every key waited 27 s or more.

**Cause.** [The bound on a replay](long-replay-after-a-dropped-write.md) held for each partition, but all of a loop's partitions replay on one worker.

**Fix.** A loop counts the time in which its worker has heap entries, and checkpoints a partition that has gone without for 4 s of that time, or longer if the states are many or large (`ReplayBudget`). The partitions' own times cannot be summed for this, since each includes its wait for the others.

**Cost.** A busy loop checkpoints each changed partition that often: at most 2 MB, or 200 partitions, for each busy second.

**Left.** A node still counts as whole while it replays, so a rolling restart can hand it a partition that then waits for the rest of that replay. The first start after an upgrade replays all that 6434e623 left.

**Test.** `HeapReplayTest`.
