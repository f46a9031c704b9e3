# Messages piled up on the hop before a partition that was down

**Found by** reading the code. In the emulator, all 300 calls of 200 KB were taken.

**Cause.** A message never waited for a backlog that stood still, so that it would not delay the messages behind it. Only the disk's reserve ended that, and then for every write.

**Fix.** Once the primary has less than twice its reserve free, it waits as for any other backlog. Its own then stands still, and so on up to the caller. As before, that cannot hold all round a cycle. A parcel that has waited for 10 s now passes only backlogs that move, or it would be a leak without a bound.

**What failed.** A first version waited from 16 MiB on, whatever the space. A tester showed that this broke M1 on roomy disks, since two partitions have one ordered stream (`flows/down-partition-stops-messages-between-others`). Telling senders which keys or methods feed the backlog was not built: the first gives no bound, and the second drops calls for healthy keys.

**Tests.** `MessageProgressTest.aSecondHopToAPartitionThatIsDownDelaysNoOtherMessage`, which fails with the first version, and `butHoldsBackCallersBeforeItTakesTheRoomOfOtherWrites`.

**Cost.** On such a disk, later messages between the two earlier partitions wait one reserve sooner than they did. A backup with a smaller disk than its primary's can still reach its reserve. `Batch` and `DLV1` have one more field.
