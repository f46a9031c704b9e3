# Messages piled up on the hop before a partition that was down

**Found by** reading the code. In the emulator, all 300 calls of 200 KB were taken.

**Cause.** A message never waited for a backlog that stood still, so that it would not delay the messages behind it. Only the disk's reserve ended that, and then for every write.

**Fix.** Committed messages still never wait for it. But once the primary has less than twice its reserve free, it notes the keys whose messages add to such a backlog, and keeps telling their senders (`JamFeeders`). Those drop callers' writes, and put off timers, that would send to these keys. A partition whose own messages go to them tells its senders in turn. A hold lasts for 5 s from the last word of the first partition, so one that goes round a cycle cannot keep itself alive.

**What failed.** Twice the message itself was made to wait. From 16 MiB on, that broke M1 on roomy disks, since two partitions have one ordered stream (`flows/down-partition-stops-messages-between-others`). Waiting only on a cramped disk needed an exception in the promises. Holding a whole partition beyond 256 keys dropped unrelated writes, as a tester showed (`flows/hold-drops-writes-between-unrelated-keys`, and `hundredsOfHeldKeysLeaveTheirNeighbourAlone`).

**Tests.** `MessageProgressTest.aSecondHopToAPartitionThatIsDownDelaysNoOtherMessage`, `butHoldsBackCallersBeforeItTakesTheRoomOfOtherWrites` and `soDoesAFourthHopBehindACycleUntilItsTargetIsBack`.

**Cost.** Any write that sends to a held key is dropped, also one that would not have added to the backlog, and for up to 5 s after the target is back. Only 4,096 keys are held for each pair of partitions. Messages that were already committed can still take a disk to its reserve. Holds wait for feature level 2.
