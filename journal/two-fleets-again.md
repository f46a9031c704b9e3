# The two fleets again

## The questions

They are [those of the first runs](two-fleets.md), which missed their aims. Since then [large fleets got more patience](large-fleet-patience.md), and slow machines, returning nodes and cold reads are handled differently.

[A slice of 18 nodes](fleet-tail.md) cannot answer the first. The tail follows the worst machine, so it grows with their number, and a rack is a ninth of the slice but a 24th of the fleet.
So 48 nodes run once to find causes, and once more on the final build. No fewer than 240 machines hold the 4,000 nodes, which run once.

## Beside the first runs

[The manual](../docs/real-fleet.md) has the results, and had those of the first runs until 757b2252.

| | First | Now |
|---|---|---|
| 48 nodes: p99 with no fault | 367 ms | 623 and 864 ms |
| A rack | 1.2 to 2.8 s | 1.3 to 5.2 s |
| A zone | 5.1 s | 6.1 and 11.6 s |
| p99 with little page cache | 10 s, with 3.4 GB | 12 and 18 s, with 2.8 GB |
| 4,000 nodes: p99 | 281 ms | 183 ms |
| The median machine's busy share | 96% | 85% |
| A rack killed; cut off; copied anew | 0.87; 1.5; 2.5 s | 1.06; 0.93; 2.1 s |
| Needless changes of the managers' leader | 4 elections | 2 handovers |
| Cold clients | 7 to 19 s | 3.1 to 4.8 s, at a fifth of the fleet's rate |

**The 48 nodes did worse than the first time, and we cannot show that the machines alone explain it.** The bare path's p99 was 16 to 37 ms in most of the slice, 164 in run A and 302 in run B, and the product's was about three or four times that in all three.
The first run did not time it. Only two builds in turn on the same machines would tell, and we did not run that.

## 48 nodes

The fleet has less room than its slice. A node has 24 clients and not 9, and sends about 38,000 packets a second and not 28,000. Its loop waits for a core for a third of its time.

| Found | What became of it |
|---|---|
| In both runs two machines were set aside during the preload, and replaced. | As designed. But two is the limit among 48, so a third that lost up to 62% of its time stayed a member for minutes. In [a later slice](where-the-time-goes.md#a-slice-with-two-builds) two nodes that lost over half their time led little or nothing, and writes still waited. Open. |
| Run A: no relief while a zone was out. | [Mended](bugs/no-relief-while-a-zone-is-out.md). Run B had five reliefs during the outage, the first after 5 s. **Its waits were longer all the same.** |
| Run B: a restarted node ended with 263 replicas, where the mean is 225. Its disk went from 74% to nearly full in about 35 s, and later fell to 56%. Meanwhile 1,159,027 appends were refused. | Open, and not traced. We think that copies came in while its merges were behind. |
| Run B's zone was lost in the midst of that, while 46 partitions needed stand-ins. That node was relieved only 16 s later. | We took it for the cause of the 11.6 s. The slice lost a zone at the same rate for each node with no disk near full: 7.9 s with release 0.6, and 1.8 s since. So most of it needed no full disk, and is gone. |
| With little page cache a node read only 1,000 blocks a second, but its reading threads waited for a core five times as long as they ran, and the workers waited for them. | Workers now wait less (48d9d0db). Run B did not show a gain. |
| Restarted nodes fell behind when they got their primaries back, about 25 s later. | Closed at half the rate, where the slice's returns cost 0.6 to 0.7 s without streams. At the full rate its nodes were behind before the return, so it does not say. |
| A load whose machine lost half its time fell behind by 8 s. | It counts in the figures, since a wait runs from when a write was due. |

**Mistakes.** Run A went from rest to the full rate with a warm-up of 5 s, and its first 12 s worked that off. Run B therefore began with 20 s at half the rate, at a p99 of 414 ms. The patch that timed writes inside the nodes no longer applied in run A, which we saw only afterwards.

## 4,000 nodes

The leader was never deposed for silence. It once handed over to a manager that heard nodes which could not reach it, and had the lead again 12 s later. The verdicts on the killed rack came within 50 ms of each other, and those on the other within 170.

**The rule for slow machines is too eager here.** It made about 1,480 reliefs in six minutes, on 173 of the 240 machines, and the run had 414,000 reconfigurations. Seventeen nodes share four cores, so each is often behind for a moment.
[Those before the first call](bugs/reliefs-in-a-new-cluster.md) are mended, and the loads of this run already had that change to their start. The others remain. Setting aside chose better: its 75 verdicts fell on 11 machines.

## The emulator

Six of the seven rows in [Scale](../docs/scale.md) were run again, and none moved by more than 7%. We had expected cheaper decisions to shorten a zone's loss with 300,000 partitions, but the emulator charges the old prices, which were not fitted anew.

## Spent

The slices took about 20 and 27 core-hours, the 48 nodes 61 and 65, and the 4,000 nodes 174.
