# Several workers behind one loop

## The problem

A default node had one loop and one worker. On a machine of eight cores with full inboxes, the worker was 80% busy and the machine used under three cores.
More loops use more, but each is a node with its own log, port and links, and their number must be chosen by hand. The aim was three times the rate of two cores.

## What was chosen

Each worker has a whole disk engine: queue, caches, flushes and a RocksDB. A partition belongs to one by its number. The loop, the log and the links stay single,
and the emulator runs the same classes, with delays drawn for each worker.

Not built: one RocksDB for all workers. It would let the number change at any start. But batches are numbered so that a crash keeps a prefix, which puts all memtable inserts under one lock,
and reopening after an error would have to stop every worker at once. Nor may a partition move between stores: its erasure in one and its copy in another have no order in a crash.
So **a directory keeps its number of workers**, which each store's name repeats, and a directory of 6bfe78a keeps one.

## Measured

Three virtual machines of 8 cores with disks of their own, and a fourth for the load; `full-inboxes.toml` with four clients. The hosts took up to 0.8 of a core from a machine,
and were quieter for the figures marked \*. Two cores means `taskset`.

| Cores | Loops | Workers a loop | In flight | Writes/s (p99, ms) |
|---|---|---|---|---|
| 2 | 1 | 1 | 2,048 | 45,430 (133) |
| 2 | 1 | 1 | 4,096 | 49,101 (348) †; 64,115 (252); 50,608 (403); 70,023 (274) |
| 2 | 1 | 2 | 2,048 | 53,471 (110) † |
| 2 | 1 | **2** | 4,096 | 73,595 (148); 88,623 (121) \*; 103,370 (102) \* |
| 8 | 1 | 1 | 8,192; 16,384 | 64,838 (881); 85,573 (700) \* |
| 8 | 1 | 4 | 8,192 | 103,203 (281) |
| 8 | 1 | **4** | 16,384 | 177,014 (229) †; 160,144 (268) †; 182,469 (259); 161,188 (326) |
| 8 | 1 | 6 | 16,384 | 177,587 (268); 167,060 (283) |
| 8 | 4 | 1 | 8,192 | 158,981 (197) |

Four workers about double what eight cores give. Against two cores with one worker, in three alternating pairs, that is 2.5, 3.6 and 2.3 times.
But two cores do better with two workers, which also doubles their caches, so that became the default, and **the ratio is about 1.8: a miss**.

Six workers gain nothing over four. They were each 25 to 45% busy, the loop 70%, and the machine used under five cores. Either the loop or the machines' network tunnel, which took about one core, is next;
that was not settled. Four loops beat four workers at 8,192 in flight, in one run each. On two pinned cores of a shared machine, two loops gave 76,464 and one loop with one worker 51,096, so pinned nodes keep a loop for each core.

† These runs had reconfigurations with no fault injected, before the measured time began. In the one whose log was kept, a node was silent, and back half a second after it was given up.
It happened with one worker too. I suspect the hosts, and have not shown it.

1,500 explored seeds, drawing 1, 2, 3 or 5 workers, passed. The emulator has one thread, so it cannot show a race between workers. They share the service's classes and one counter.

## Wrong guesses

- That two cores want one worker, since the loop and compactions need the other.
- That the first run, at 103,000 with half the machine idle, had met the network's limit. It had too few calls in flight.

## JRaft on the same inboxes

Its inbox got every trick that I knew: headers on the heap, point reads for the oldest message, forward scans, and a cache of 512 MB. One run each, on one machine:

| Groups | In flight | Memtable | Writes/s (p99, ms) |
|---|---|---|---|
| 3 | 2,048 | 64 MB | 32,387 (183) |
| 3 | 16,384 | 64 MB | 38,854 (1,037) |
| 9 | 16,384 | 64 MB | 38,006 (1,702) |
| **3** | **32,768** | **16 MB** | 43,279 (1,748) |

Understudy gave 84,567 (154) right after the last, with 4,096 in flight. Both were slower in the [later rounds](disk-store-tail.md#beside-jraft). JRaft's cache and compaction were not varied.

## Again, and why a node fell silent

The same shape at 7e02c7ea, with machines of 32 GB, for 15 s after 20 s, in this order. Each run was ended while its answers were still being checked, so **these are rates without a verdict**.

| Cores | Settings | Writes/s | |
|---|---|---|---|
| 8 | Defaults | 152,046 | All writes stopped for 2 s in the warm-up, and one node did little from then on |
| 2 | Defaults | 38,246 | The host took up to a sixth of one machine |
| 8 | Six workers | 135,285 | The same stop |
| 2 | Defaults | 57,720 | |
| 8 | A soft limit of 4 GB on the heap; two loops | 198,841 | |
| 8 | That limit; one loop | 195,087 | |
| 8 | That limit; two loops of three workers | 198,174 | |

During the stops the nodes' threads were in the kernel, and a profile soon after showed them in allocation. Only 4 GB of the heap was touched at the start, and the collector let it grow to 8.
A virtual machine's first touch of a page is slow. So the soft limit is now what was touched. The three runs with it had no stop, though they also came later, on machines that had been used.

That is 3.4 times the better run on two cores, but those were slower than any before, and hardly warm. Against the earlier 73,595 to 103,370 it is 1.9 to 2.7, so **the aim of three is not shown**.

I had taken the one loop, at 75% of a core, for the limit. Two loops gave the same rate, and so did more workers. The machines were about 70% busy, a third of that in the kernel, and a write waits for the slowest of three. What holds the rest idle was not found.
