# Links that were all full moved roles, which filled them further

**Found by** a tester, with seven writes of 4 MB at 20 Mbit/s, and by seed 964014828 of `d465ae8c`, where no primary committed for 15 s although the load had ended.

**Cause.** A primary complained of a congested backup that was 3 s behind another, or of its only backup after 9 s. Links that share one full machine drain at different times, so that held with no slow peer at all.
The managers made cuts, verdicts and new terms of it. Each new term sent the same megabytes again, behind those of the last.

**Fix.** The 3 s suffice only if the other backup's link has been clear all along. The 9 s do not run while most of the node's links are congested, and at least two.

| Emulated, three nodes at 20 Mbit/s | Before | After |
|---|---|---|
| 7 writes, 3 replicas | 19 s, 136 configurations | 20 s, none |
| 7 writes, 2 replicas | 21 s, 47 | 15 s, none |
| 14 writes, 3 replicas | 159 s, 1,299 | 41 s, none |
| That seed's scenario, runs of 20 in which no primary commits for 15 s | 10 | 0 |

**Tried first.** Withholding the complaint only while most links are congested: it came as soon as the first had drained. Treating a backup as the only one whenever the other's link was congested too: one write at 4 Mbit/s then caused 82 configurations.

**The fix uncovered another bug,** on real processes, with seven such writes to one partition: a read waited 17.8 s. Leases lapse on a congested link, so a read needs a heartbeat's round. It was refused after 3 s, and its repeat began at the end of the queue.
A read now stays while its heartbeat is moving up that queue. The longest small call then took 7.0 to 12.7 s in four runs, against 6.4 to 7.1 s in three runs of `d465ae8c`.

**What remains.** Writes wait for their bytes. One of 4 MB takes 25 s at 4 Mbit/s: 8 s to the primary, and 16 s to two backups. In that seed's scenario 12 runs of 20 still break P4, as a connection carries about half of what is offered.
Where only a few of a node's links are full for over 9 s, it still takes the peer to be slow.

**Cost.** Among links that are all slow, a far slower backup is dropped after 9 s and not 3. One that is slow while most of its primary's links are congested is not dropped.

**Tests.** `SlowLinksTest.writesThatFillEveryLinkMoveNoRole`, `aReadIsKeptWhileItsHeartbeatWaitsBehindALargeWrite`, and `aBackupThatIsFarSlowerThanOtherSlowLinksIsLeftOut` and the test after it for the limits of the excuse.
