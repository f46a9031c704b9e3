# Two seeds of `a280dde5` that stay open

**Found by** exploration. Both shrunk scenarios fail on `a3092c1f` too. No fix was tried.

| Seed | How it shows | Cause | Test in `OpenScenariosTest`, expected to fail |
|---|---|---|---|
| 990432856 | After several pauses, a member is cut from all nodes, a node restarts, and another node and a manager are paused. A write waits 16 s. | Not traced. Since the store of runs none of 5,000 seeds shows it, so it may only be hidden. | `aMemberThatIsCutOffBesideAPausedAndARestartedOneGoesOnInTime` |
| 990438264 | The check of P4 says that the managers are not rebuilt. | They elect a leader a second after the blackout. One of them had been damaged and had caught up again 0.5 s before another was wiped. The check probably still counts its disk as lost. | `managersThatRecoverWithoutARebuildAreNotBlamed` |
