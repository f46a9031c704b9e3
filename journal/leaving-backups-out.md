# Leaving backups out

## The problem

A write waits for every member. A backup with slow syncs or repeated pauses was never given up, so it set the p99 for as long as it lasted. On [24 real machines](where-the-time-goes.md) a healthy primary waited seconds for a backup on which no verdict came.
The [model](one-rule-for-slow-machines.md) said that leaving backups out gains nothing by itself, and much once primaries follow the load. [The manual](../docs/lagging-backups.md) has the rule that was built.

## How a member leaves

| Option | Verdict |
|---|---|
| Commit on the quicker backup's ack | Two such patches lost acknowledged writes at the next failover. The planted bug `lagging-backup-is-not-waited-for` is that. |
| A `DROP`, as for a member that is stuck | It takes two rounds of the managers, and counts against the node, which may not learn again for seconds. |
| **Propose the members without it** | Chosen. It is rule 6 as it is, and needs no new message. The managers make the leaver a learner in the same configuration, so its primary keeps the attachment and nothing is sent twice. |

It applies only to streams. An episode costs each stream two or three configurations, which thousands of lone partitions on a node cannot afford.

## What is late: the first rule

| Option | Verdict |
|---|---|
| A fixed time after the other's ack | Not built. Equally overloaded backups differ by as much as their queues are long. |
| Twice the time that the other took for the same entry | Built first. After its own pause the other's time was 200 ms, so a backup that had paused meanwhile was allowed 400. |
| **Twice the other's latest time, 10 ms, and its own least time ever** | Chosen then. The last part keeps a distant zone from being left out for good. It also means that a disk which has been slow from the start is not noticed. |

Lateness is added up for each link, since all streams with that peer are late together. A habit first began and ended at 8%. In `pauses` the sick nodes then came back during a longer gap, and the next pause cost 200 ms. Ending it at 4% took that scenario's p99 from 99 to 83 ms, and its configurations from 1,232 to 510.

A node does not know that its disk or link is sick, but it sees that it has been left out. So that counted as a queue of 300 ms in [the rule of who leads](one-rule-for-slow-machines.md), and it shed its primaries.

### In the emulator

These are `scenarios/waits/` with 144 streams and seed 1, as p99 / longest wait in ms. They include the seconds in which the fault begins.

| Scenario | Before | With the first version |
|---|---|---|
| `quiet` | 40 / 56 | 40 / 56, and no configuration |
| `slow-syncs` | 126 / 148 | 88 / 226. After 2 s, no second's p99 is above 39. |
| `pauses` | 152 / 309 | 99 / 327 |
| `packet-loss` | 457 / 1,421 | 336 / 855 |
| `noise` | 257 / 649 | 244 / 810 |
| `zone-and-noise` | 249 / 649 | 239 / 810 |

With the final rule, `starved-links` had longest waits of 1,274, 174, 128 and 1,753 ms on four seeds, against 687, 1,747, 1,268 and 1,678.

### On nine real nodes

72aa8262 and 3ce1ddfe ran in turn on a quiet machine of 32 cores, with two clusters side by side and every answer checked. Other changes of the same quarter of an hour lie between the two.

```sh
TMPDIR=/dev/shm checks/bench/waits/run quiet noise zone+noise --seed 1 --warmup 24 --seconds 18 --set streams=144
TMPDIR=/dev/shm checks/bench/waits/run syncs-zone pauses-rack loss-rack --seed 1 --warmup 24 --seconds 18 --set streams=144
```

| Case, on seeds 1, 2 and 3 | Before | After | Share on two copies, after | Aim |
|---|---|---|---|---|
| Peak of the first cluster, thousands of calls/s | 266; 285; 279 | 327; 240; 242 | | |
| `pauses-rack` | 164 / 287; 169 / 260; 114 / 264 | **26 / 336; 17 / 134; 43 / 227** | 40-66% | Twice `quiet` / 500 |
| `noise` | 151 / 272; 259 / 667; 209 / 353 | 136 / 284; 185 / 353; 201 / 533 | **35-40%** | 130 / 450, and 15% |
| `zone+noise` | 203 / 583; 262 / 629; 226 / 569 | **512 / 2,446**; 212 / 395; 261 / **912** | 83-89% | 250 / 600 |
| `loss-rack` | 3,490 / 4,563; 5,341 / 7,471; 5,734 / 7,504 | 2,327 / 6,521; 893 / 4,391; 4,325 / 7,963 | 31-66% | Twice `quiet` / 500 |

Each load is 57% of that run's own peak, and the peaks differ by a third, so only the gain under pauses is clear. The figures of `quiet` and `syncs-zone` were not kept.

It also moved roles at a closed loop's peak with no fault: 131 to 1,900 configurations on three nodes. The backup that was busiest just then was left out and shed its primaries, and another became the busiest.
Allowing 150 ms and no habit between nodes that were over 75% busy still gave 548 and 2,392.

## What is late: the present rule

We logged every link's acks on three real nodes at their peak. Within one second, two equal backups' means differed by up to 3.4 times (17 against 5 ms), and the slowest ack took about five times its link's mean. So "twice the other's" was chance.

| Change | What it gained by itself |
|---|---|
| Late only beyond five times the other's mean, and 10 ms | No drop at that peak. But an emulated sync of 45 ms was then only just late, and its p99 stayed at 100 ms. |
| A second test, of the means: three times the other's, and 10 ms | With it that p99 falls to about 50 after a few seconds. Ending it only at 1.25 times changed nothing there, and probably kept a slow real node out. |
| The queue that a peer tells of is excused while it leads | Emulated `noise`: from 26-34% on two copies to 10%, with about the same p99. It also excused the backlog after each pause, and `pauses` lost its habit, so the excuse now grows only slowly. |
| A learner stays out while either member finds it late | It had come back at each slow moment of the other backup, and with each new primary. Not measured alone. |
| Lost segments, from `tcp_info`, prolong lateness | Emulated `packet-loss`: p99 from 247 to 46 ms, in one step with the test of means. Each link stalls only every few seconds, but loses a segment many times a second. Plain retransmissions would not do: on loopback all 261 of one run were needless probes, so those that the peer reports as duplicates are subtracted. |
| A lasting lag of heartbeats counts, and any peer can confirm a backup's word | Made after the table below, for the streams that a sick node kept. Its story fails without it. |

## A late primary

| Option | Verdict |
|---|---|
| It hands over once it is left out | The first rule. Each step passes its own links, and the waits were 4 to 8 s. |
| An earlier verdict on the node | Tried before, and worse: a node that is down loses all its roles for seconds. |
| The managers add up complaints | Not built. They would need state for each pair, and a way to tell primaries not to take the node back. |
| **Peers tell each other whom they find late, and a backup asks** | Chosen. The managers only appoint. The successor leaves the old primary out by the same rule as any backup, during its grace. Emulated `starved-links` went from 2,703 to 341 ms. |

A client's connection to a lossy primary still answers, so the client would trust it for 600 ms. The successor therefore tells all its clients.

**Is a single pause worth it?** Two clusters of nine real nodes ran side by side at a fixed 150,000 calls/s, which was 69 to 98% of their peaks. Cells are p99 / longest wait in ms, on three seeds.

| A silent primary is deposed after | `noise` | `zone+noise` |
|---|---|---|
| 150 ms | 203 / 446; 215 / 474; 174 / 479 | 256 / **2,376**; 276 / **1,710**; 338 / **1,289** |
| 350 ms | 197 / 475; 243 / 439; 266 / 741 | 220 / 890; 268 / 799; 247 / 840 |

So it helps among equals, and harms beside cold or overloaded nodes. A pause now deposes only if both backups do about as well as the primary did. Part of that harm was also [a bug](bugs/one-successor-got-all.md).

**A large fleet.** 4,000 emulated nodes that all pause made 3,500 configurations a second, and a rack's loss then waited 4 s for the saturated leader. So the fleet shares 500 a second for single pauses, and a drop must be worth twice the managers' latest answer time.
At 200 nodes that took a run from 4,186 configurations to 3,130. Each node starts with one episode in hand, so noise that begins everywhere at once still brings a burst.

## The lease

It went from 200 to 120 ms, and the grace from 240 to 144. The heartbeat stays at 50 ms, since it also sets every node's tick. On an idle link a grant is up to 88 ms old, so a shorter lease would need more heartbeats.
Each node grants its own lease and owes its own grace, so releases with different defaults can be mixed. These are emulated, on two seeds:

| | 200 ms | 120 ms |
|---|---|---|
| `quiet`, p99 of reads | 26 | 26 |
| Every node pauses, with streams: p99 of reads; of writes | 172, 264; 177, 240 | 177, 220; 169, 215 |
| The same without streams: p99 of reads | 248, 199 | 259, 225 |
| `packet-loss`, longest write | 474, 429 | 252, 233 |
| `power-loss`, longest write | 314, 320 | 344, 319 |

We had expected the gain for a stopped primary, but there the grace passes while it is being found late. The gain is for one that is still heard, whose grace begins only when it is deposed. **Without streams the shorter lease gains nothing in these cases,** and reads pay up to an eighth.
The times of verdicts did not change. Emulated `noise` deposes about one live primary every two seconds among nine nodes, and none of that is a verdict.

## Where it stands

7e66d126 ran on a quiet machine of 32 cores with `--set streams=144 --warmup 22`, at 57% of peaks of 253,000 to 296,000 calls/s. The two clusters of nine ran out of time before their final check, so **their answers were not checked**. The dense fleet's were.

| Case | Seeds 1, 2 and 3 | On two copies | Aim |
|---|---|---|---|
| `quiet` | 22 / 39; 28 / 55; 24 / 53 | 0 | None |
| `noise`, where the stops alone cost a p99 of 133 to 185 | 153 / 388; 199 / 598; 163 / 446 | 10, 29, 17% | 130 / 450, and 15% |
| `zone+noise` | 190 / 737; 237 / 622; 200 / 528 | 64-73% | 250 / 600 |
| `pauses-rack` | 62 / 399; 40 / 324; 25 / 379 | | Twice `quiet` / 500 |
| `syncs-zone` | 20 / 179; **74** / 212; **84** / 192 | | The same |
| `loss-rack` | **293 / 815**; 18 / **856**; **498 / 1,556** | | The same |
| `loss-zone` | 18 / **573**; **356 / 821**; **485 / 1,581** | | The same |
| `dense-kill`; `dense-power-loss`, at 70%, seed 1 only | 81; 246 | | 150; 350 |

Where the p99 stayed high, every second was as bad as the last, so we take it that the sick node kept a few streams. The last change of the rule is for that. After it, nine small nodes on four busy cores had no such seconds from the fourth on, but this table was not run again.
On a network that really drops packets, `STREAMS=1 RATE=2000 checks/bench/unplug loss-node-1% loss-node-3%` gave 19 / 242 and 16 / 257, with one deposition each and no verdict.

The peers have three servers of one core, and run at 57% of their own peaks. Understudy's row is one run on a busier machine.

| Three servers | Peak, calls/s | `quiet` | `noise` |
|---|---|---|---|
| JRaft | 62,000-68,000 | 1,034 / 1,182; 371 / 448; 798 / 905 | 1,962 / 2,425; 4,649 / 5,214; 1,046 / 1,246 |
| Cassandra, with 15,000 users | 2,600-3,700 | 47 / 80; 37 / 77; 32 / 84 | 68 / 263; 138 / 242; 73 / 231 |
| Understudy | 105,000 | 28 / 56 | 758 / 827 |

JRaft's peak needs huge batches, so at that share it is slow even without noise. **Cassandra waits less than Understudy, on three nodes and on nine.** It has no primary whose stop a write must sit out, and it carries a thirtieth of the load.

## What stands in the way

1. **A stopped primary costs about 150 ms and a backlog,** and that is most of the p99 under noise. Finding it sooner would depose healthy nodes at their peak, whose acks take up to 95 ms.
2. **A member that is left out is no third copy.** If the other two disks are lost meanwhile, so are the writes that it lacks, and if both are cut off it cannot take over. The audit met the first, and [the promises](../docs/promises.md#when-a-member-is-left-out) state both. Its long wait was [a bug](bugs/small-side-left-a-backup-out.md).
3. **A returning zone is whole only after 16 to 22 s,** and the longest waits of `zone+noise` fall after its return.
4. **A slow disk is found only by a node that leads a stream with it,** and a sync of 20 ms on the emulator's busy nodes is at the rule's margin. Loss of 1% is found slowly on links with few frames.
5. **Emulated `pauses` is worse than with the first rule:** a p99 of 118 to 132 ms, where it was 84. Those nodes' acks are slow anyway, so a short pause counts for little, and the habit lapses.
6. **`CongestionLimit`, `NarrowPeer`, `StrainGauge` and `OverloadedMachines` remain,** since lone partitions have nothing else. They can go when every cluster has streams.
