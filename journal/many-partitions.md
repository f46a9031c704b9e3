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

## The second attempt: flat lists of parts

7,200 partitions gave 0.41 of the rate of 225 (memory store, 100,000 users, nodes of one core, busy machine). A replica took 22 µs for a write against 10, spread thinly over a hundred methods.

| A load from a random line of 64 MB, on the busy machine | ns |
|---|---|
| Whose address depends on the load before | 165 |
| In a short loop of independent loads | 12 |

The old read-ahead followed references, and branched on what it had just missed, so it overlapped little. A write visits a primary of about 35 cache lines five times, and each backup of about 18 three times.
Even at 12 ns a line that is 1.1 µs for a replica. **That is the floor while each partition has its own log, acks and commit point**, and it is what `Warmer` now takes in a profile.

| Change | By itself |
|---|---|
| Each replica, and each partition at the worker, keeps the objects that it uses in one flat array, which one loop reads for dozens of partitions (`Warmer`) | 12% more writes than with no read-ahead of partitions at all. One cluster switched every 0.5 s, for a minute, on the busy machine. |
| Open writes, reads and pending entries are held in dense arrays, and a partition knows them by number (`Slots`). The log's index is compacted in place. | G1's refinement fell from 1.2 to 0.5 µs a write. The rest is the memory store's own. |
| The times of issue of request ids are one array, and not a list of objects | 0.20 to 0.03 µs in a profile |
| A replica is found with no probing (`ReplicaTable`) | 0.31 to 0.16 µs in a profile |
| All of them, on an otherwise idle machine with nodes of two cores, alternating | 144,905, 134,887 and 137,516 writes/s, against 124,315, 125,033 and 125,519 |

The emulator's traces were the same before and after, for ten seeds.

| What did not work | Result |
|---|---|
| Fetching only five parts for a primary's sync and first ack, skipping its steps for them, and reading ahead for reads and ticks too (35800399) | 1,276,300 writes against 1,276,600, switching every 0.5 s |
| Copying the array of `Slots` now and then, so that it stays young and a store needs no fence | No change in the profile or in refinement |
| A forced gap of 1 or 2 ms between turns, for fewer system calls | 98,000 and 97,000 writes/s against 97,000, in single runs on the disk store |
| Two loops on two cores; one worker | 107,500 and 105,500, within the spread of the others |

**Wrong guesses.** That an otherwise idle machine would show a larger gain: it showed 11%, where one pair of runs on the busy one had shown 25%.
And that processor time, divided by the load generator's, could compare two ways in one saturated cluster. Both follow the clock there, and only counting writes told them apart.

**The aim of 0.85 is missed.** What is left needs fewer visits, that is, one stream of entries, acks and commit points for a copyset's partitions. That changes recovery, and was not begun.

With RocksDB and the cache by group (8a84d01d), 7,200 partitions gave 0.69, 0.78 and 0.73 of the rate of 225: see [the method](earlier-figures.md#many-users-beside-31de97cf). Of the 4.5 to 7.6 µs more that a replica takes, 2.8 to 3.0 are in the loop and 1.5 to 3.0 in compactions.
Paced at 55,000 and 80,000 writes/s, single runs had a p99 of 64 and 157 ms, and at 110,000 the cluster fell behind. At 55,000 the loop took 12.6 µs a write, since its turns are short. That tail was [traced later](tail-of-writes.md).
Two walks over all partitions stop the loop for about 5 ms each: the sizes for each report to the managers, and the log's manifest.
