# Explored failures of 3f522fce

**Found by** exploration. Those that the checkers put down to slow hardware are left out.

None loses a write or gives a wrong answer. A run ends at its first violation, so those that broke P4 or raised an alarm were run again on 3f522fce with both rules muted. Every other checker and the history then passed.

| Seed | How it showed | Cause | Now |
|---|---|---|---|
| 10600011292 | No commit for 15 s, and none later. | Two of four nodes fail. Many copies start at once onto the other two, which are nearly full, and take their reserves of 10 MB within a second. Both logs stop, and nodes that join cannot help. 954 keys stay unreadable. With the disks enlarged, on a later build, every key was read back right. | [Fixed](copies-take-the-whole-reserve.md) |
| 10600003496, 10600011596, 10600013798 | An overload settles after 10.7 to 12.1 s, where 10 s are expected. | Not traced. Each has a failure during the overload, and calls that set timers and send messages. | Open, in 3 of 4 timings of the second |
| 10600006986 | A false alarm says that no copy has the state. | The only whole member is behind a link that loses 40% of its packets, and has just yielded without missing anyone. That looks like the yield for no reason that only the emulator injects. | [Fixed](injected-yield-raises-an-alarm.md) |
| 10600012629 | An alarm says that most clocks have jumped. | Only that node's clock was off. When its peers fell silent, half of no voters counted as most, and `accept-clocks` would have taken its wrong time. | Fixed: the last vote stands. `ClusterTimeTest.anOutvotedClockDoesNotPassForMostWhenItsPeersFallSilent` |
| 10600001397 | A message has not arrived 30 s after the load. | A burst of 8,000 calls a second, at 2 ms each, has left a backlog. With 90 s of load in place of 26, every message arrives once. | The known limit of an overload |
| 10300008363, 10400002272 | A write waits 15 s or 19 s. | 750 or 375 KB/s are written to links with 80 ms and 4% loss, which [carry](../slow-hardware.md#lost-packets) 110 to 550 KB/s. | The known limit of lossy links |

Two later seeds meet that last limit too. 181638148079 has the same links and 750 KB/s, and a read waits 15.6 s behind the writes. 181638149378 writes 375 KB/s to links that lose a fifth of their packets, and so carry under 50 KB/s.

**Later.** The overload beside a power loss (seed 10600011596) no longer takes 11 to 12 s to settle, since primaries move to where calls wait less. Ten timings pass, and four further ones settled in 2.1 to 2.6 s, with about 800 reconfigurations each. Its mark is gone.
