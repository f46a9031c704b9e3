# A dry run passed over a node whose disk had stalled

**Found by** reading `Inspector` for a seed that turned out to have another cause. A story then showed it: the dry run called a running node silent. Seed 10100012444 fits it too: a dry run kept entry 121 and not 129, just after a sync of 3 s on the node that had more.

**Cause.** The answer of a node that reported a stopped disk was thrown away, since no partition could go on there. Half a second's stall is enough for that report, and that node may have the only copy.

**Fix.** Such a node is still no source. But if less would be kept without it, the command is refused until its disk answers or it is stopped.

**Test.** `RecoverySourcesTest.oneWhoseDiskHasStalledIsWaitedFor`.
