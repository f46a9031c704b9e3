# Tuning streams

## The problem

With streams, a fleet of 6,250 partitions for each node [spent a tenth of its loops in ticks](where-the-time-goes.md), and reconfigured with no fault. One peak run had refused 4,398 attempts. And [no rate](bundles.md#figures) with 100,000 partitions was near its aim.

## What was changed

| Change | What it gained by itself |
|---|---|
| A stream's requests are held against the fleet's of the same time. | [A rising load](bugs/rising-load-divided-young-streams.md) no longer divides streams. That was shown only in the emulator. |
| Waiting reads are visited only when the oldest could go on, and one partition speaks for a stuck stream. Each commit and tick had tried them all. | Not timed. It needs an overload, and the only machine for that was starved. Some of the fleet's tenth was probably no waste: a tick also commits what has been acknowledged. |
| The loop reads a stream's partitions ahead, for calls, commits and sections. | 1.1, 4.4 and 0.9% at the peak with 100,000 partitions, side by side with a build that lacked it. I had expected 6 to 8%, as those steps were 17% of a node's samples. It is kept for fleets whose loop is the limit, where it has not been timed. |
| An ended log's object is dropped, between two walks of the trimmer. | Some hundred bytes and a visit in each walk, for each stream that has ever ended on a node |

## Figures

Four clusters ran side by side on eight cores each of a quiet machine, with the data on tmpfs. The command is `checks/bench/many-partitions`, and `peak` and `kill` check every answer.

| `peak`, thousand writes/s | Round 1 | 2 | 3 | Of the rate with 24 | Aim |
|---|---|---|---|---|---|
| 24 partitions | 154 | 152 | 162 | | |
| 7,200 in 48 streams | 123 | 124 | 136 | 0.80; 0.82; 0.84 | 0.92 |
| 100,000 in 48 | 84 | 86 | 93 | 0.54; 0.57; 0.57 | 0.8 |
| The same without reading ahead | 83 | 82 | 92 | 0.54; 0.54; 0.57 | |

The last entry had 0.70 to 0.77 and 0.44 to 0.54, on another day and with other changes between. So little of the difference is this work's.

| One run each | 225 partitions | 100,000 in 48 streams | Kept | Aim |
|---|---|---|---|---|
| Deliveries a second, to groups of 1,000 | 137,177 | 46,254 | 0.34 | 0.8 |
| A backup of 600,000 messages | 10.8 s | 14.9 s | 0.72 | 0.8 |
| Its restore | 3.5 s | 16.9 s | 0.21 | 0.8 |

**All aims are missed.** Messages, backups and restores were not changed.

A `kill` made 33,402, 82,560 and 145,942 reconfigurations with 7,200, 20,000 and 50,000 lone partitions, and 214 with 50,000 in streams. [The manual](../docs/streams.md#when-to-use-them) has the waits. The warning begins above the last count that stayed under 0.5 s.

## What stands in the way

- **The collector.** With 100,000 partitions its pauses take 16 ms, where 24 have 3.5. Nearly every write begins a memtable, which is copied to the old generation and then frozen with its partition's request ids. One memtable for each shard would end that, and is a new design.
- **Cache misses.** Reading ahead overlaps them, but a write still visits about ten objects of its partition on the loop, and as many on each worker. No method has over 2% of a node.
- **The client** takes 6.2 µs for a call, where it takes 4.1 with 24 partitions. Most of that step is there with 7,200 already.
- **A short backup** spends over half of its processor time in the compiler, and its profile is otherwise flat.
- **The refusals were probably no part of the measured run.** They came again once, as 59 that each took 182 ms, in a run whose slowest write took 98 ms. The load goes on counting refusals while it reads every inbox back. That was not proven.
- **Reconfigurations with no fault.** The nine peak runs with streams made 0 to 6, and one of three without them made 4. On shared hosts each pause of a node costs about a hundred, [by design](leaving-backups-out.md#a-late-primary), so the fleet's 25 a second would be one pause in four seconds among 18 nodes. Its causes were not counted.
