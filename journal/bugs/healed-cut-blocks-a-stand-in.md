# A cut that had healed kept a live node from standing in

**Found by** a tester of replication, on real processes. Two of three nodes were cut apart for 70 s. Three seconds after the cut healed the third was killed, and writes waited 51 s.

**Cause.** The managers keep the ends of a cut apart for up to 60 s, and nothing tries the link meanwhile. The partition would neither take the other node nor go on alone beside it.

**Fix.** A partition that lacks a second machine lifts a penalty once its cause has not been seen for 2 s. Nodes that have failed the primary take turns, the longest ago first, so that two useless ones cannot keep out a third that has recovered. A complaint that still stands counts as seeing the cause.

Every other back-off was held against the 15 s.

| Back-off | Longest | Outcome |
|---|---|---|
| A node that failed to follow one partition | 60 s | The same bug, and the same fix. |
| Probation after being down; set aside as slow | 60 s; 270 s | They only order the choice of a stand-in. |
| Moves for load | 300 s | No write waits for them. |
| A node's dials of managers and peers | 4 s | Within the limit. |
| A primary that gave way | 4 s, or 1 h if it heard every holder | Any change among the holders ends it. |

**Cost.** While such a cut lasts, each partition that needs the link names and drops a learner about every 3 s, and the history gets an event each time.

**Tests.** `CutNodesTest.aLongCutThatHasHealedKeepsNobodyFromStandingIn` and `withTwoCopiesRequiredWritesWaitForTheCutAndNoLonger`.
