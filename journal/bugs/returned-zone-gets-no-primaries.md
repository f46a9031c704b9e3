# A zone that returned got no primaries for half a minute

**Found** on nine real nodes at a high rate. A zone was cut off for 15 s. Its nodes were members again and two thirds idle, but led nothing, while the others fell behind by up to 8 s.

**Cause.** A read that has seen an uncommitted write waits for that commit. On a node that is cut off, it ends only when the node learns that it was deposed. Its 15 s then counted as the node's queue, and with no further call that figure held for twice as long. No peer gives primaries to a node with such a queue.

**Fix.** A node that leads nothing has no calls that wait.

**Wrong guesses.** That the managers took its port for closed, that it was still applying what it had missed, and that it rested after shedding.

**Why no test saw it.** The stories of returns either killed the node or sent only writes.

**Test.** `BalanceByWaitTest.callsThatOutlastedAnAbsenceDoNotKeepPrimariesFromTheNode`.
