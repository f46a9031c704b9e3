# A few primaries piled up on one node

**What showed.** Three nodes with three partitions restarted together with cold code, and a request waited 19.6 s. `SlowdownsTest.aColdNodeTakesLongerOverItsWork` failed on it.

**Cause.** Successors share primaries in proportion to what each has carried, and a node that had carried none counted as a quarter. So one that had led a single partition got all three, was overloaded, was given up as silent, and passed all three on.

**Fix.** Where an even share is at most three, each node counts as if it had carried one more. Doing so at every size gave a relieved slow node a primary in a failover, which `SlowMachineTest` caught.

| Longest wait in s, on seeds 1 to 8 | |
|---|---|
| Before the rule of proportions | 10.8, 3.8, 8.9, 2.6, 2.5, 2.6, 2.5, 3.9 |
| With a quarter | 19.6, 13.0, 2.9, 10.3, 11.4, 3.4, 2.9, 8.1 |
| With one | 3.2, 2.9, 2.9, 5.0, 2.8, 3.4, 2.9, 4.6 |

Bisecting pointed at a limit on sudden queues in `PrimaryBalancer`. Taking that out made seed 1 pass and left the others as bad, so it was only chance. A zone's return on real nodes was not timed again.

**Later.** The limit of three only lay between two tests' cases. Now every node counts as if it had carried one more, unless it has shed and has not asked for any since.
