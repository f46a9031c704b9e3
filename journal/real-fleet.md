# Climbing to 4,000 real nodes

The latest figures are in [docs/real-fleet.md](../docs/real-fleet.md), and the earlier runs in full in that page as of 01ef912, 68f7680 and 4871a9af. [Two fleets](two-fleets.md) has the later runs. This is what each step showed. The emulator had passed the full scenario with a longest wait of
768 ms before the second step, and predicted none of it.

## The cost of a sparse write

With 16 peers and 375 writes/s a node, nothing batches. `checks/bench/sparse --store memory --small` gave 937 us of node CPU and 10 context switches for each write, over its three replicas, on a busy machine.
The profile was wake-ups and system calls: 23% in two scheduler functions, 18% writing and syncing the log, 13% writing sockets, and 7% applying the write. A write is six frames and three syncs,
and each wakes a sleeping thread.

A least gap between a loop's turns trades latency for those wake-ups: 4 ms halves the CPU ([small-nodes.md](small-nodes.md)). It stays off by default, since it multiplies the latency at light
load. It cannot cut the frames, because a link carries under one message in 4 ms. Fewer copysets would, at the price in [placement.md](placement.md).

## 100 nodes

The full rate for each node held. Two faults showed:

- Cold nodes accused each other a second after creation ([suspicion-time.md](suspicion-time.md)).
- After a real power loss `cluster.json` was empty, and the rack could not be restarted ([bugs/empty-cluster-file.md](bugs/empty-cluster-file.md)). Only the protocol's own files go through the emulated disk.

## 750 nodes

We planned 800, and two machines did not start. The production rate, 281,000 writes/s, no longer held: waits grew to seconds, though with no reconfiguration and no wrong answer. We blamed the load machines and
planned more of them. That was half right. The servers' tunnels were also near their limit, and a tunnel's cost for each packet seems to grow with the number of machines that it talks to. Extrapolating from 100 nodes was our main wrong guess.

## 4,000 nodes, the first time

Of 170 further machines, 145 started, so there were 69 racks of 58 on 138 machines of 8 cores, with the default copysets and a turn gap of 5 ms. They carried 350,000 writes/s at a p99 of 186 ms. The longest
waits were 1.6 s for a pause, 3.3 s for a cut, 3.9 s for a cut with the leader, and 7.4 s for a power loss. What follows is how we read that at the time; the next section corrects some of it.

**The cluster never formed.** The manager was 9% busy, with 505,768 overflows of its accept queue. It accepted about 370 connections a second, one or two for each 5 ms turn. A full queue took 11 s, and nodes gave up and
redialled after 1.5 s, so it served only dead connections. With the turn gap off, the cluster formed in 15 s. Loops now accept up to 256 a turn, managers ignore the gap, and unregistered nodes grow more patient ([bugs/one-accept-a-turn.md](bugs/one-accept-a-turn.md)).

**Clients made overload worse.** At 750,000 writes/s offered, one load machine sent 22 million TCP segments and dialled 45,000 times in 100 s. In a sparse workload each request is alone in its partition. So every request older than 200 ms pinged three nodes and
asked two of them for a route, which multiplied the traffic just when there was too much. The client now asks backups only about a primary that has been silent since the call began, or after 600 ms, and adds twice its median answer time to its time-outs.
It also crashed ([bugs/client-overflows-its-stack.md](bugs/client-overflows-its-stack.md)). We went on at 350,000 writes/s and did not repeat the overload, so the cure is unproven at this size. A run at 480,000 was lost to a start time that had already passed.

**Where the wait goes.** For the paused rack, the first verdict came 0.7 s after the pause and the last batch 0.4 s later. For the cut rack the batches took 0.9 s, and the leader lost an election just before and again just after. Deciding
and pushing 13,000 changes to about 900 nodes shares one loop and one link with Raft's heartbeats. That is the next thing to fix: the emulator charges for messages, but not for a cold JVM making decisions.

**The 7.4 s after a power loss.** We repeated that fault on 180 nodes, 15 to a machine of 4 cores, at 16,000 writes/s. The longest wait was 1.24 s, at the cut. The log showed a likely cause all the same: the
restarted nodes, cold and all replaying at once, were readmitted, fell silent for lack of CPU and were dropped again. Admitting a learner only after its link has been steady for a second should help. We did not build it, having no
run left that could show a gain.

## 4,000 nodes, the second time

**Two of our three explanations were mostly wrong.** We had put the long waits down to a cold manager and cold nodes, and the lost elections to the network. Reproducing each before fixing it showed otherwise. Waits like those came from
[a cut that spreads](bugs/a-cut-that-spreads.md), which the emulator showed within minutes of being asked. Most lost elections came from [our own load generators asking for the status](bugs/watchers-depose-the-leader.md).
The cold manager was real, and worth about a second ([manager-at-scale.md](manager-at-scale.md)). All were fixed before the run, so the run does not say how much each gave.

**Steady learners.** While two members remain, a learner is now proposed only after its link has gone a second without a gap of three heartbeats. That second counts towards a flapping node's probation, or the
probation would no longer double. In the run, 52 restarted nodes on 8 cores still fell silent and came back for 15 s, most of them more than once, and the worst wait in that time was 1.68 s, as long as the cut's own.
So it does not keep every such node out. A steady link says little about the next second on a machine that is still starting processes.

**Cold nodes.** A class-loading log of a first failover showed each survivor generating about 40 reflection classes between its new configuration and serving, since Java 17 does so at a method's 16th call. A JVM option now puts that off.
We did not measure its effect alone. Complaints also go out at the moment that the silence reaches its limit, where rounding to ticks had added up to 100 ms.

**Packets.** We expected a quarter of an idle link's packets to go if one end answers the other's heartbeat at once, so that TCP's acknowledgement rides on it. Segments a second for an idle node, among 12 on one machine:

| | Before | After | Of which data |
|---|---|---|---|
| Default copysets | 166 | 154 | 101 |
| `copysets=3` | 105 | 99 | 65 |

That is 6 or 7%. Fewer than two in three heartbeats had needed a bare acknowledgement to begin with. Under load it changes nothing (9.2 segments a write before and 9.1 after), since heartbeats and commit points already rode on other frames. Slower heartbeats on idle links would
halve the rest, but a 600 ms pause would then look like a failure, so we left them. Fewer copysets with a turn gap took a write from 9.1 to 7.2 segments. Three of those are the client's: with thousands of connections that each carry a
request a second, nothing can share a packet.

**CPU.** `checks/bench/sparse` at 100 writes/s a node gave 1,159 us a write before these changes and 1,209 after, and with the run's settings 932 and 752. Those are single runs, and show no gain that we would trust. The profile is flat:
its largest leaf is the scheduler's context switch at 7%, and the rest is ordinary Netty and protocol code, each piece a few percent. We read that as cache misses after each wake-up, and did not count them. On 75 nodes, doubling the gap
from 4 to 8 ms left a machine as busy as before (74% and 73%), and huge pages took about a tenth off another.

**Smaller machines were a wash.** The tunnel is one thread, so we took twice as many machines of half the size to get more tunnels. The tunnel thread was then only 42% busy, and the processors ran out: 325 writes/s for each server core, against
317 the first time. The trial on three machines had carried 2,500 writes/s on each at a p99 of 43 ms. At full size 1,300 made them as busy, with a p99 of 103 ms. That is the second time that a small trial promised about twice too much.

**Not solved.** On two slow load machines a client that started cold took all the processor for 20 to 30 s at only 1,000 writes/s, and its writes waited up to 18 s in the warm-up. We suspect that it redials faster than it can finish 4,000 connections, and did not confirm it.
At the start, slow syncs and one slow machine caused 26,000 needless reconfigurations before the cluster settled.

## 408 nodes at the full rate

With six nodes to a machine and not 26, the production rate held at the default number of peers, and a write cost the nodes 339 us. The first rate that we tried was the target, so we do not know how much more the machines
would have carried. The waits are discussed in [early-verdicts.md](early-verdicts.md).

## Spent

About 630 core-hours for the first climb, 33 of them on a start that failed, 215 for the second run with its trial, and 33 for the 408 nodes with theirs.

## 1.5 million writes a second

The aim was the whole load with default settings, the disk store, TLS and full inboxes, on at most 500 cores. We took 4-core machines with one node each, rehearsed on 18 with the full run's
load, partitions and connections for each, and gave half the machines a different option in one run where we could. [Pacing](pacing.md) came first. What followed was mostly not the network.

| Found | Change | Gain by itself |
|---|---|---|
| With 7,200 replicas, 48 MB of changed rows was full after about three writes to each, and every write-back stores all of a partition's request ids. | The room follows the heap. | With 384 MB, the worker went from 59% to 37% of a core and RocksDB's threads from 16% to 2%, at 10,000 writes/s a node. The default stops at 256 MB, for a shorter replay. |
| G1 paused for 30 to 50 ms every second or two, and refining cards took a third of a core. | Shenandoah. | See below. |
| Preempted lookups passed for a cold disk, and sixteen read-ahead threads took a quarter of a core more. | It reads ahead only while the machine reads from a disk. | Threads outside the main ones went from 11-62% of a core to 0-28%, between two runs that differed in more. |
| After a stall, calls waited behind all the backups' entries that had gathered. | Those go in slices. | Not measured alone. |
| A rack that was cut off for 6 s was still catching up 25 s later, at 150 partitions a second. A second fault then left partitions with one member, and writes waited 4.7 s. | A link carries up to 64 small catch-ups, not 4. | Whole 6 s after the return. In the emulator, 20.5 s became 5.4. |
| At full size, a compaction took a core from machines that had none spare. Their workers fell behind until they refused calls. | Compactions run at the lowest priority. | Changed in the middle of a run: waits of 3 to 12 s in its first minute, and none over 1 s in the last minute, at one client. Later runs had long waits again, so part of that was luck. |

| Collector, at 10,000 writes/s a node | Pauses | Its own threads |
|---|---|---|
| G1, a 4 GB heap | 35 to 54 ms every 1.6 s | 22 to 36% of a core |
| No concurrent refinement | 27 to 36 ms every 1.4 s | 5% |
| That, 40 MB young and no ageing | 14 to 23 ms every 0.3 s | 11 to 16% |
| ZGC | Safepoints of at most 13 ms | Not told apart. With full inboxes the worker took 54 to 69%, against Shenandoah's 38 to 47%: its heap is shared memory, which gets no huge pages. |
| Shenandoah | Safepoints mostly under 7 ms | 3 to 15% |

A block cache of 1 GB in place of 64 MB took about a tenth off the worker, and was left out.

**Wrong guesses.** From the rehearsal we expected 800,000 writes/s on 500 cores, and planned 200 machines for the target. A second worker had arrived meanwhile, and 124 carried it. We expected a lower
rate to bring the p99 near 50 ms, but it was 210 ms at 770,000 writes/s and 240 ms at 1.05 million. We tried to screen out slow machines with a five-second benchmark, which told them apart by a third at most. Under load a few
lost a quarter of their time to the host and were several times slower.

**Shorter timers failed here.** With a suspicion time of 450 ms, ten live nodes were judged silent in four minutes, each with 7,000 partitions, and the cluster never became whole again. Writes waited up to 17 s, though
the longest waits began before the first verdict. All 860 million requests passed the check. The default went back to 700 ms, and two of those machines were left out of the last run. That cut the verdicts to two in five minutes, and left the longest wait where it was.

**The last run** carried the rate with waits of up to 17 s, and 43 s under faults. At two thirds of the rate they were 2 s. Our fault plan started 20 s late, so two racks and the leader were out at once.
The longest waits began as the first rack returned; we did not find out why. Three earlier rounds at that rate each had waits of 7 to 17 s in their first half minute, also unexplained.

**What is left.** The tail belongs to the slowest machine. A node that cannot keep up refuses writes for every partition that it holds, as a backup too, and nothing moves work off it unless its syncs are slow or it falls
silent. Setting a saturated backup aside, as for a slow disk, is the next thing to try. Clients then stretch their pauses to seconds, as many partitions are in trouble at once, which probably turns a shortfall of a few percent into waits of ten seconds.

**Rolling restart.** Having each machine work out its rack's turn from the status fails for one that starts late, so the leading manager gives turns, and a turn ends by itself when the cluster is whole. At first the next rack
went as soon as that was so. The cold nodes then led least, got all that was handed over, and writes waited up to 1.6 s. A turn now also waits for the primaries to return. The next run had 710 ms, with smaller racks and less load, so it does not say what that gave.

These runs took about 440 core-hours.

## The tail of the same fleet

We rehearsed on 16 machines with histograms inside the nodes, and took stack samples of any turn or batch that had run for 25 ms.

| Found | Change | Gain by itself |
|---|---|---|
| Two thirds of the median write was waiting for ticks. | [Sending once, reading twice](pacing.md#sending-once-reading-twice) | 43 to 28 ms on 16 machines |
| Turns of 100 to 200 ms every 20 s or so. A round of checkpoints frees dozens of segments, and dropping each took two passes over 7,200 partitions. | One pass for all | A node's longest turn in 35 s fell from 100-160 ms to mostly 20-80. |
| Workers stalled in closing a RocksDB iterator, whose last reader deletes files. | RocksDB does that in the background. | From the most common leaf of those samples to 4 of 186 |
| A saturated node kept all its work. | [Shedding load](shedding-load.md) | See there. |

With the collector's, compiler's and compaction's threads put in Linux's idle class from outside, the median was 27 or 28 ms against 32, in three phases of 40 s each. Seconds in which some node stalled fell by about 40%.
We left it out: the JVM has no option for it, and a starved compiler or collector could hurt a cold or full node far more.

The full fleet then ran four times, on the same 124 machines.

| Run | What had changed | p50 / p99, ms | Longest wait, no fault | With rack faults |
|---|---|---|---|---|
| 1 | Relief needs most peers under 85% busy | 80 / 13,600, as six load machines fell behind | 42 s | |
| 2 | It needs most peers without a queue in the last second | 68 / 1,114, faults included | 6.8 s | 35 s |
| 3 | A queue must last 150 ms; setting aside goes by the whole fleet | 57 / 186 | 1.3 s | 1.9 s |
| 4 | A relief fills its receivers only to 70%, unless the giver is flat out | 60 / 178 | 0.99 s, in only 120 s | Not run |

Run 4 went on for 160 s at 1 million writes/s, with 45 / 156 ms and a longest wait of 1.26 s. So a third less load bought little.

**The rehearsal misled a third time.** It had 12 connections from clients to each node, and the fleet 30. That took the loops from about 65% to 80% busy, which is just where our thresholds stopped working.
It also promised a p50 of 28 ms. The fleet's clients have 124 links on one thread, gather for 15 ms, and see 57.

**The rolling restart, again.** A stopping node had all its 7,200 partitions reviewed at once. It now leaves over at most 4 s. On 16 machines at half load, a rack's restart then had waits of 319 ms
as it left and 639 ms as it returned. Other seconds of that run had 100 to 630 ms, so it says little about the restart, and the target of 200 ms is below this fleet's noise.

On the full fleet at 1 million writes/s, no rack got a turn in 150 s. We first guessed that handovers in progress counted as unavailable partitions, changed that, and took it back: they did not.
Four nodes had been set aside in that time, which left partitions short of a replica. And a turn waited up to 60 s for primaries to be even, which they never are once a node has shed some.
That wait now passes over such nodes. We had no machines left to try it on.

**Other runs.** With `keep=10` and 24 clients, 16 machines at the same rate for each stayed overloaded, with waits of up to 6.7 s, so the full runs kept `keep=3`.
Four thousand processes were not tried again: 124 nodes with full batches have under a third to spare, and the sparse shape costs several times as much for a write.

## Many small nodes, as last measured

These have the memory store, `--small`, a fixed gap between turns, no TLS and inboxes that started empty.

| Nodes | Machines | Build | Also not default | Writes/s | p99, faults included | Longest write wait as a rack is cut off, paused or without power |
|---|---|---|---|---|---|---|
| 408, in 17 racks | 68 | 13b857d | A gap of 3 ms | 153,000 | 52 ms | 0.48 to 0.85 s, and 1.16 s as it restarts |
| 4,000, in 77 racks | 154 | 760a955 | A gap of 6 ms, `copysets=3`, huge pages | 200,000 | 120 ms | 1.31 to 1.72 s; one client waited 2.5 s before any fault |

With 26 nodes on a machine, hardly any writes share a turn, and the median machine was 80% busy at that rate.
