# Thousands of busy partitions

## The problem

22,500 partitions should cost at most 25% more than 225, and they halved the rate or worse. A large fleet has this shape: a partition gets one write in a turn, and is cold at every step.
A profile showed three costs beyond that.

| Cost | Share of a node | Change | After |
|---|---|---|---|
| Four manifests for each segment of 16 MB, and reviews that walk over all partitions | 12% | Segments of up to 64 MB and rarer reviews (bee89eff) | 9% |
| | | Those walks read ahead, and a review asks once whether the log is over its limit (e4e4aded) | 4 to 6% |
| G1 rescans each old object that is given a reference | 15% | Tracks know their gathered tasks by number, and the running call is kept in one place for each worker | 13% |
| | | A replica's fitness is stored only when it changes | 8% |
| A tick visited every partition that had had a write | 1.8% | It passes over those that have finished | 1.0 to 1.4% |

These are single profiles on a busy machine. In alternating runs with the data in memory, the first change of each of the first two groups, with [whole runs](whole-runs.md), took two loops from 171,786 to 228,635 writes/s.
The older commit also reconfigured 734 partitions in that run, and the newer none.

## The result

With the real disk, 34ac053f gave 182,384, 144,319 and 178,131 writes/s, against 447,491, 424,880 and 412,003 with 225 partitions. Other clusters ran beside the former more than beside the latter. **The aim is missed by far.**

A write visits its partition about twelve times on the primary and six on a backup, milliseconds apart, and each visit finds some six cache lines cold. The loop takes 4.5 µs for a write, against 1.6.
Reading ahead overlaps those misses and does not remove them. The limit is **memory latency, times the visits that a log for each partition needs**. Only sharing acks and commit points among a copyset's partitions would cut the visits, and that was not built.

## Wrong guesses

- That the collector's work came from the table of cached runs, whose free list scatters its stores. Giving out numbers in order changed nothing: 13.4% against 13.3%. It came from storing the same enum value at every ack, which dirties a card all the same.
- That reading each replica's applier ahead would remove the misses that the profile shows beside it. It did not.
- That another collector would close the gap. Shenandoah gave 96,890 and the parallel one 100,061, against G1's 84,721, in single runs.
