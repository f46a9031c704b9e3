# Suspicion time against false failovers

## The problem

Detection is nearly all of the longest wait: of about 700 ms for a silent node, the decision, the fence and the client's move take a few tens of
milliseconds. A shorter suspicion time cuts the headline figure directly, and turns more pauses and lost packets into failovers.

## Measured

`checks/bench/suspicion`, in the emulator: 24 nodes, 600 partitions, 4,000 requests/s for 30 s, the worst of three seeds. A cell is the longest write wait and, in brackets,
the reconfigurations. One real failure is about 77. *Pauses* freezes six nodes in turn for 100 to 600 ms, as a bad collector would. *Loss* is on every node at once, so
a link sees twice the figure. These runs had a fixed patience.

| Heartbeat, lease, grace, suspicion (ms) | Silent | Killed | Pauses | 1% loss | 5% loss | 10% loss | Frames/s a node |
|---|---|---|---|---|---|---|---|
| 200, 700, 800, 1,000 (starting design) | 984 | 790 | 600 (0) | 1,233 (57) | 7,683 (649) | 56,460 (6,995) | 1,284 |
| **100, 500, 600, 700** | 695 | 590 | 601 (0) | 1,062 (343) | 6,755 (1,910) | 24,851 (10,131) | 1,346 |
| 50, 250, 300, 350 | 342 | 301 | 353 (863) | 789 (39) | 4,203 (510) | 11,035 (23,467) | 1,548 |
| 50, 0, 0, 350 | 342 | 141 | 358 (839) | 1,050 (18) | 3,703 (805) | 13,210 (25,597) | 1,859 |
| 50, 0, 0, 200 | 213 | 101 | 213 (1,431) | 1,022 (492) | 2,717 (5,730) | 14,339 (69,221) | 1,859 |

## The choice

700 ms. It is the shortest that rides out a 600 ms pause, and we have seen pauses of 200 to 1,300 ms from a real G1 heap that was growing on a virtual machine. It also
outlasts two TCP retransmissions in a row (200 and 400 ms). A fleet with fixed, pre-touched heaps and a clean network can halve its wait with the third row.

## Wrong guesses

We expected shorter timers to be worse under packet loss. They cause more reconfigurations at 10%, but shorter waits at every rate. Our reading, which we did not isolate, is that
heartbeats are the only traffic on a sparse link, so more of them let TCP notice a loss without its time-out, and that a shorter timer replaces a stuck connection sooner.

We then made patience adaptive: when most of a node's links have lately gone quiet and recovered, it waits three times their usual gap, up to 2.8 s. We expected that to cure heavy
loss. It did not:

| Default timing | 1% loss | 5% loss | 10% loss |
|---|---|---|---|
| Fixed patience | 1,062 (343) | 6,755 (1,910) | 24,851 (10,131) |
| Adaptive | 1,062 (343) | 6,473 (1,332) | 37,285 (3,368) |

It cuts the churn to a third at 10%, and makes the worst wait longer, because the waits come from TCP's back-off and not from the failovers. Only a transport with
quicker retransmission would fix those. We kept it for another reason. On real machines, 100 cold nodes at 25 to a machine accused each other a second after the cluster
was created, and dropped about 3,000 members. With adaptive patience and a longer wait for first contact, 750 nodes started with no accusation, and were then driven past their
capacity, to waits of 8 s, with no reconfiguration. Its price is that a real failure during such noise is noticed later.

That price then showed. On a busy machine two rack losses among real processes waited 2.9 s, which matches the cap, and the cold start's own gaps were being remembered as noise. The cap is now twice the suspicion
time, which keeps a failure during noise under 2 s, and a link's first second does not count. The table above and the real fleet were measured with the cap at 2.8 s.

## Again, with a shorter lease

The same benchmark, once silence was timed exactly and the emulator priced CPU and modelled loss as measured. So compare only within this table. The last column is the read p99 at 1% loss.

| Heartbeat, lease, grace, suspicion (ms) | Silent | Killed | Pauses | 1% loss | 5% loss | 10% loss | Reads |
|---|---|---|---|---|---|---|---|
| 100, 500, 600, 700 | 688 | 601 | 601 (0) | 914 (99) | 3,127 (3,756) | 7,962 (35,716) | 37 |
| **100, 300, 360, 700** | 689 | 361 | 601 (0) | 912 (93) | 3,127 (3,393) | 7,741 (34,519) | 116 |
| 100, 300, 360, 500 | 488 | 361 | 487 (536) | 952 (135) | 3,238 (12,837) | 14,238 (83,664) | 104 |

The shorter lease is now the default. It takes 240 ms off a kill, and its price is that reads wait more often on a lossy network, since one retransmission can outlast it.
Suspicion stays at 700 ms. The third row would take 200 ms off the headline, but it fails over for pauses and nearly doubles the wait under heavy loss.
A pause of 600 ms is at the very limit, as the heartbeat before it may be 100 ms old.

## A third time, for a dead machine in 0.35 s

An early verdict waits for a heartbeat and one retransmission, and the successor for the grace. So the heartbeat had to halve, and the lease with it. Times that must outlast packet loss or a cold start
had been multiples of the heartbeat and the suspicion time. They now have floors, 100 and 700 ms, so they did not shrink too.

`checks/bench/suspicion`, the worse of two seeds. The last column is the read p99 at 1% loss.

| Heartbeat, lease, grace, suspicion (ms) | Dead machine | Pauses | 1% loss | 5% loss | Frames/s a node | Reads |
|---|---|---|---|---|---|---|
| 100, 300, 360, 700 | 361 | 602 (0) | 918 (136) | 3,298 (4,559) | 1,351 | 229 |
| 50, 200, 240, 450 | 265 | 445 (732) | 806 (381) | 3,132 (2,722) | 1,568 | 264 |
| **50, 200, 240, 700** | 265 | 602 (0) | 1,254 (100) | 3,289 (3,302) | 1,568 | 253 |

The second row was the default for twenty minutes. It met the aim for a pause, at 581 ms with `checks/bench/unplug`. But a real fleet at peak load then gave up ten live nodes as silent in four minutes, with waits of up to 17 s,
and none at 700 ms. Nothing in the emulator or on six real nodes had shown that. So a paused process still costs 0.76 s, and the dead machine's 100 ms cost 16% more frames.

At 450 ms a blip of 250 ms on the whole network also moved 750 roles, since the emulated TCP needs 600 ms to recover. A node that has lost nearly all its peers therefore waits at least 700 ms. That would have slowed the verdict on a node that
is heard but hears nothing, so such a node now says so in its heartbeats. At 450 ms that took its cost from 880 to 680 ms.

## A peer that was always on time

At 70% of peak a failover adds 300 ms or more to the detection ([returning-node.md](returning-node.md)), so with 700 ms no pause, and no cut link, could cost under 1 s. A shorter time for everyone had failed on the real fleet.

| Option | |
|---|---|
| A thread of its own answers for a node, which tells a frozen process from a busy loop | It needs a second connection to each peer or manager, with its own TLS and its own emulation. Not built. |
| The peer's kernel acknowledges, so the network is not to blame | A starved process looks the same, and it does nothing for a cut. Not built. |
| **The link's own history** | A starved peer, or one behind a lossy network, is late again and again. Each link already remembered its longest gap for 21 s. |

A link that has been steady for 5 s and has had no gap over 200 ms in that memory now gets 400 ms, and every other link the 700. `checks/bench/suspicion 50-200-240-700`, the worst of three seeds, on one build with and without the rule:

| | Paused for good | Pauses | 1% loss | 5% loss | Read p99 at 1% loss |
|---|---|---|---|---|---|
| 700 ms for all | 696 | 602 (0) | 1,092 (200) | 3,720 (3,665) | 258 |
| **400 ms for a punctual peer** | 396 | 395 (1,024) | 972 (917) | 3,061 (3,846) | 252 |

**The price is needless failovers:** a node's first pause of 400 to 700 ms now costs it its roles, and 1% loss moves over four times as many. No row's longest wait grew, and that is the figure we put first. On real processes, with `checks/bench/unplug`, a pause went from 762 to 429 ms
and a cut link from 701 to 442. Six pauses of 350 ms gave no verdict, and six of 500 ms gave four. 1% loss for 30 s gave none. On 124 machines at 1.5 million writes/s no live node was judged silent in 300 s, and three were in an earlier run that was overloaded.

An earlier guess about the waits after a node's return, that it was admitted to some partitions while it still caught up on others, was tried here and showed nothing. The causes lay [elsewhere](returning-node.md).
