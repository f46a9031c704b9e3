# A machine that stays too slow

## The problem

In the [second large fleet](two-fleets.md#the-second-time), one machine's host took 35 to 50% of its time, and it made most of the tail. It lost its primaries after 13 s or more, got them back in each pause, and was dropped and refilled six times.

The [earlier rule](busy-is-not-broken.md) had three gaps:

- It moved primaries by how busy a node was. A healthy node can be flat out for 16 s, so it had to wait longer than that.
- It moved replicas by slow syncs. A machine that is stopped in bursts has quick syncs in between, and was never found.
- An idle node looks well, so every pause undid the verdict.

## The rule

**Judge the harm, and not its cause.** A node measures how long a write spends in it: in its sockets, its loop's turns, its log, its queues and its workers. It is behind while that is over 50 ms and four times its peers' median, which their heartbeats carry. A node that is flat out and keeps up is left alone, and a load that all share counts for nothing.

- **Its own calls wait:** it loses half a share of primaries once its seconds behind, times the points by which its peers are under 90% busy, reach 25. Beside half-busy peers that is 0.6 s. Beside full ones it is never, since a move would cure nothing.
- **Its peers' writes wait:** it is set aside after 3 s, or after as little as 0.5 s if each waits 300 ms. If it is no better 10 s later, or fails its try, its replicas are copied elsewhere.
- **It regains work only by showing room under load,** an eighth of a share a second.

Where no machine is spare, a relief takes 30 times the proof. There one node is always the slowest, and the others would lead half as much again.

## Measured

Real processes: `checks/bench/slow-machine` with `NODES=4 CORES=2 WARMUP_S=10 DURATION_S=38`, and the data on tmpfs. The three rows ran side by side on a quiet machine, three times for each commit in turn. Every answer was checked.

| Row | b8c1dca1 | 3042371b |
|---|---|---|
| `steal`: stopped two fifths of the time | No verdict. Each second's p99 stays at 106 to 311 ms. | Aside after 2.8, 3.4 and 2.4 s. Then 4 to 8 ms, and up to 61 ms in some seconds, most of them during its 225 copies. It is tried again only when the stops end. |
| `hogs`: two spinning processes on each of its cores | No verdict; p99 43, 45 and 24 ms | No verdict; 22, 18 and 18 ms. It still kept up, so the rule has no part in that gain. |
| `peak`: all saturated | No reconfiguration | No reconfiguration |

Emulated, in `BusyFleet`: six half-busy nodes, and 60 s with a pause of 15 s in the load. These are the seconds in which a write waited over 150 ms, for three seeds.

| One node | b8c1dca1 | 3042371b |
|---|---|---|
| Twice as slow | 0, and nothing moves | The same |
| Three times as slow | 14, 18, 28. It regains its primaries in the pause. | 2, 3, 2 |
| Five times as slow | 2, 2, 7. Its 60 partitions stay short of a member. | 3, 2, 2. They are made whole. |
| Stopped two fifths of the time | 43, 45, 44 | 3, 5, 4 |
| The same, with all at three quarters of their peak | 45, 45, 45 | 4, 3, 4 |
| Its worker takes 60 ms | 39, 39, 46 | 2, 2, 2 |
| None, but all work costs twice as much | 0, and nothing moves | The same |

## What was tried

- **Without the workers' time** (757b2252), the slow worker was never relieved: 46, 46 and 46 s, which is worse than the earlier rule. Its calls wait in no queue that the loop sees. On 18 real machines that build left waits of 0.4 to 1 s at one worker. Each partition now times one write in 250 ms, and the node takes the median, so one hot partition does not condemn it.
- **The whole of that time** counted the loop's turns twice, and a node that was merely flat out for 16 s lost primaries (`SaturationTest`). Only what exceeds a sync's time now counts. The tables above are from before that.
- **A hot key with slow calls** still made the node's other partitions wait for the worker. A burst of 5 s cost it all its primaries, in 52 of 1,000 explored overloads. So a node is not relieved while one partition brings most of its requests, or for 2 s after. None of 700 others then failed.
- **All primaries at once** (757b2252) against halves: the longest waits at three times were 485, 610 and 587 ms against 478, 672 and 621. The second half followed within a second each time, so halves showed no gain here. We kept them because a wrong verdict costs half as much.
- **New roles excuse a node** for 2 s. At first any change did, and evening out never quite ends in a large fleet. Now it takes an eighth of its partitions. Not measured alone.
- **A newcomer beside the slow former,** as a second stand-in when a zone is lost too. With nine nodes, it changed no wait if the zone went 2, 5 or 9 s after the verdict (544 to 637 ms). At 11 s it gave 679, 579 and 735 ms against 830, 579 and 705, where b8c1dca1 had 1,414, 1,020 and 558. That did not seem to pay for the extra copies. [More seeds](bugs/zone-lost-beside-a-trial.md) showed that it does, while the slow node is on trial.

The figures by which the constants were first chosen were not kept.

## Limits

- A host that takes a machine for under 2 s has done its harm before any verdict.
- The first wait can be longer than before, since a handover queues on the slow node. With all at three quarters and one node three times as slow, it was 479 to 735 ms against about 260, but 2 or 3 bad seconds against 17 and 33.
- A try that falls into a pause succeeds, and the node is a member again. Its second time aside is its last.
- A new leader of the managers remembers who is aside, but not who was relieved.
