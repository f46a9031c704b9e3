# A backlog beside a slow disk took twice the rounds that it needed

**Found by** `OpenScenariosTest.aSlowStandInServesInTimeLongAfterARecovery`, seed 11. After an outage, a write waited 16.1 s beside a disk that takes 800 ms for a sync. The only backup was there after 4.8 s, and each commit then took 1.6 s.

**Wrong guess.** That the work since release 0.7 had added syncs. The trace showed none. Of seeds 1 to 200, two failed before that work and four after it, which chance explains.

**Causes.**

1. The client's window stayed at 1,024 calls, so a backlog of 9,000 took seven commits. It grows while answers take at most 80 ms more than the quickest. A read that finds no write open is answered at once, so beside such reads every sync looked like a queue.
2. The slow node asked for its share of primaries and got one, in the middle of the backlog. Five seconds later the managers set it aside for its syncs, and the primary moved back. Each handover cost a commit.

**Fixes.** The window compares answers with the quickest write, if it has seen one lately. A node gives no primary for even counts to a peer in which a write spends 100 ms or more, and four times as long as in itself. That test already kept such a peer from joining.

| Build | Failing seeds of 1 to 120 |
|---|---|
| Before | 11, 82, 108, 115 |
| With the second fix alone | 11, 82, 108 |
| With both | 82, 108 |

**Cost.** The client keeps a second minimum. Where writes are slow and reads quick, it may have more calls at a node, as it does with writes alone. The node's share still bounds them. A node with a far slower disk leads only what a failover or a busy peer gives it. None of this was timed on real machines.

**Left.** Seeds 82 and 108 failed before too. In 108, a partition's commits grow from 4 entries by about half each, which takes many rounds of 1.6 s. In 82 the slow disk's log is full. Neither was traced to the end.

**Tests.** `WindowTest.aQuickReadDoesNotMakeSlowSyncsLookLikeAQueue`, `BalanceByWaitTest.aNodeWithAFarSlowerDiskGetsItsShareOnlyOnceThatIsQuick`, and that seed.
