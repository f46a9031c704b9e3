# Two seeds of `a280dde5` that were left open

**Found by** exploration. Both shrunk scenarios fail on `a3092c1f` too.

| Seed | How it shows | Cause | Test in `OpenScenariosTest` |
|---|---|---|---|
| 990432856 | After several pauses, a member is cut from all nodes, a node restarts, and another node and a manager are paused. A write waits 16 s. | Not traced. Since the store of runs none of 5,000 seeds shows it, so it may only be hidden. | `aMemberThatIsCutOffBesideAPausedAndARestartedOneGoesOnInTime` |
| 990438264 | The check of P4 says that the managers are not rebuilt. | They elect a leader a second after the blackout. One of them had been damaged and had caught up again 0.5 s before another was wiped. The emulated operator still counts its disk as lost. | `managersThatRecoverWithoutARebuildAreNotBlamed` |

**Fix of the second.** The operator believed "the managers have a leader" only after 12 such refusals, meant as 6 s, since a leader can outlast its followers' disks by 4.8 s. But a command can take 2 s, so 12 refusals can take longer than the check's 15 s.
It now goes by time: the refusals must span 6 s, counted anew after each harm to a manager's disk. The limit of 15 s is unchanged.
