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

## What is late

| Option | Verdict |
|---|---|
| A fixed time after the other's ack | Not built. Equally overloaded backups differ by as much as their queues are long. |
| Twice the time that the other took for the same entry | Built first. After its own pause the other's time was 200 ms, so a backup that had paused meanwhile was allowed 400. |
| **Twice the other's latest time, 10 ms, and its own least time ever** | Chosen. The last part keeps a distant zone from being left out for good. It also means that a disk which has been slow from the start is not noticed. |

Lateness is added up for each link, since all streams with that peer are late together. A habit first began and ended at 8%. In `pauses` the sick nodes then came back during a longer gap, and the next pause cost 200 ms. Ending it at 4% took that scenario's p99 from 99 to 83 ms, and its configurations from 1,232 to 510.

A node does not know that its disk or link is sick, but it sees that it has been left out. So that counts as a queue of 300 ms in [the rule of who leads](one-rule-for-slow-machines.md), and it sheds its primaries.

## In the emulator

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

## On nine real nodes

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

## What stands in the way

1. **A zone's return got worse in two runs of three,** and in none was it whole when the case ended, where before it took 14 to 17 s. That was not traced. Cold nodes are late by habit, so they probably stay learners. Mend this before streams become the default.
   **It also moves roles at a closed loop's peak,** with no fault: about 1,900 configurations in 18 s on three nodes of one core. The backup that is busiest just then is left out and sheds its primaries, and another becomes the busiest.
   Allowing 150 ms and no habit between two nodes that are over 75% busy still gave 548 and 2,392, on a busy machine, so that was not kept.
2. **Too many writes have two copies under noise.** One node at a time loses up to 60% of its time there, and it is a member of a third of the streams. A margin that let it stay would let syncs of 20 ms stay too.
3. **Lossy links still cost seconds.** In the emulator each link stalls too rarely to make a habit, and a sick primary leaves its healthy backups out. The managers see all of a node's links, so they should probably take its roles without its help.
4. **A stopped primary** is replaced no sooner than before, and the lease is as long.
5. **Nothing was deleted.** `CongestionLimit`, `NarrowPeer` and `OverloadedMachines` still serve lone partitions. A node that stays left out is not replaced.
