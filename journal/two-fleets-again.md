# The two fleets again

## The questions

They are [those of the first runs](two-fleets.md), which missed their aims. Since then [large fleets got more patience](large-fleet-patience.md), and slow machines, returning nodes and cold reads are handled differently.

[A slice of 18 nodes](fleet-tail.md) cannot answer the first. The tail follows the worst machine, so it grows with their number, and a rack is a ninth of the slice but a 24th of the fleet.
So 48 nodes run once to find causes, and once more on the final build. No fewer than 240 machines hold the 4,000 nodes, which run once.

## Beside the first runs

[The results](#the-results) are at the end. The manual had those of the first runs until 757b2252.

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

## The results

The fleets carried their rates, and all 2 billion requests passed the check. They missed nearly all their aims for waits.

### Method

Both fleets have default settings, the disk store, TLS and three managers. There are 60 million users, with Zipf 0.7, bodies of 20 to 200 bytes, and one read for every three writes.

Nodes and loads ran on machines of 4 cores, 16 GB and a disk of 8 GB. Their network runs through tunnels, which take about a fifth of each machine. Their hosts are shared, and took up to 62% of a machine's time. No machine was chosen or exchanged, so two runs differ by their machines as well as their builds.

### One node on each machine

48 nodes in 24 racks and three zones hold 3,600 partitions, on 198 server cores. Inboxes are full, but of only 7 messages, which take about 70% of the disks. Run A is of da9c46ad, and run B of the later 00cb3743.

| | Aim | Run A | Run B |
|---|---|---|---|
| Writes/s, over 60 s with no fault | 1,500,000 | 1,509,000 | 1,501,000 |
| p50 | | 54 ms | 51 ms |
| p99 | 50 ms | 623 ms | 864 ms |
| The bare path's p99 | | 164 ms | 302 ms |
| Longest write wait | | 3.9 s | 7.1 s |
| Writes/s, with the page cache cut to 2.8 GB | | 1,474,000 | 1,284,000 |
| Their p99 | | 12 s | 18 s |

| Longest write wait in s, A and B | Aim | The 5 s before | The 5 s after | Later, with the return |
|---|---|---|---|---|
| A rack is killed and restarted | 0.6 | 3.4, 1.3 | 3.1, 1.5 | 6.5, 5.0 |
| A rack is cut off for 10 s | 0.6 | 5.6, 2.1 | 5.2, 1.3 | 8.0, 1.6 |
| At half the rate, a zone and the managers' leader are cut off for 15 s | 1 | 0.7, 0.3 | 4.3, 10.3 | 6.1, 11.6 |

The managers decided on each zone in under 0.7 s. The long waits are queues on single machines that [cannot keep up](../docs/operations.md#a-node-that-cannot-keep-up), while their peers are three quarters busy. In run A one of them ran a load, and the other 23 loads waited 0.77 s for the rack that was cut off.

In run B a restarted node's disk became nearly full, and 1.2 million appends were refused in 42 s.

On quieter hosts, [18 nodes with the same load for each](fleet-tail.md) had a p99 of 60 to 121 ms, and a killed rack cost 0.42 s. So give this rate more than 200 cores if their hosts are shared.

### 4,000 nodes

240 machines run 16 or 17 nodes each, with `--small`, in 80 racks with 300,000 partitions. This is one run of 6139bb97. Inboxes began empty, so copying a rack shows the cost of 11,250 copies and not of their bytes.

They carried 100,000 writes/s for 128 s, at a p50 of 24 ms and a p99 of 183 ms with the faults included. No higher rate was tried, since the median machine was 85% busy.

| Event | Aim | Longest write wait |
|---|---|---|
| A second with no fault | | Mostly 0.3 to 0.9 s, and up to 1.9 s |
| A rack of 50 is killed | 1 s | 1.06 s |
| It is copied anew, nearly all in 10 s | No stall | 2.1 s. Each second's p99 stayed under 0.4 s. |
| Another rack is cut off | 1 s | 0.93 s |
| 13 cold clients start, at 2,000 requests/s each | | 3.1 to 4.8 s |
