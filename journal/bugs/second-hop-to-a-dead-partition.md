# Messages piled up without end on the hop before a partition that was down

**Found by** reading the code. In the emulator, all 300 calls of 200 KB were taken.

**Cause.** A message never waited for a backlog that stood still, so that it would not delay the messages behind it.

**Fix.** It waits once that backlog exceeds its own by four times `outbox_backlog`. Its own then stands still, and so on up to the caller. As before, that cannot hold all round a cycle. A parcel that has waited for 10 s now passes only backlogs that move, or it would be a leak without a bound.

**Test.** `MessageProgressTest.aPartitionThatIsDownHoldsBackCallersThroughAnother`, which fails without the fix.

**Cost.** In a long outage, later messages between the two earlier partitions wait too. `Batch` and `DLV1` have one more field.
