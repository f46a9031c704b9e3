# Reads from the disk

## The problem

With long inboxes the store of runs gave [1.2 to 1.3 times](runs-tuning.md#long-inboxes-beside-31de97cf) the rate of 31de97cf, but only 1.6 GB had been tried. The aim was twice, at 10 GB a node.
And a real fleet whose stores outgrew the page cache had a p99 of seconds, with a third of its processors idle.

## The benchmark

A drill must preload for each run, and keeps every message for its check. `checks/bench/stores/kept` fills a cluster once, restarts it for each run, and derives bodies from their numbers.
Its check is weaker than a drill's: it covers the ids, order, bodies and gaps of every list, but counts only for their range.

[The earlier figures](rates-before-0.7.md#data-beyond-memory) has the rates. 31de97cf was filled on tmpfs at twice our speed and never caught up with its compactions: it wrote 108, 20 and 27 bytes for one. A settled RocksDB may beat its best run here.

In a profile at 5.8 GB the store took 39% of a node. An append's search for the oldest row took 11%, lists 7%, reading ahead 7%, applying 6%, and flushes and merges 6%. No one part is left that would give a tenth.

## Changes that were not timed

These went in together, and the figures of their trials are lost. The reasons are those of their commits.

| Change | Why |
|---|---|
| A scan leaves a group's roots in the cache as one note (ea040aae) | Searching each run's directory was half of a short scan. |
| Blocks over 64 KB are cached in pieces, and a run's last three deletions stay in the group's root (ea040aae) | In one block with the oldest deletions, those made every scan read it. |
| A worker has its batch's misses read side by side, and waits for them (6272b1cb) | A fetch through the loop parks a partition for two turns. |

A note names runs by file and offset, which a process never uses twice, and holds the group's whole key. So it can be incomplete but not wrong (`GroupRootsTest`).

## Who waits for a read

One node and its load shared four cores of a busy machine. The variants of a row took turns every 3 s within **one run**, so a tenth is noise. Figures are thousand writes/s, and the median second's p99 in ms.

A worker could spend half of its time in its own reads, one at a time. With 3 GB in 75 partitions:

| Share of its time | A half | An eighth | A 64th |
|---|---|---|---|
| An eighth of the usual cache, all files evicted | 14.8 (115) | 23.4 (78) | 25.6 (75) |
| The same, a tenth of the files evicted | 32.6 (58) | 34.2 (57) | 32.0 (60) |
| Half of the usual cache, all evicted | 35.2 (57) | 36.6 (52) | 39.4 (53) |

It became a 32nd (da9c46ad). **That did not cure the fleet**, whose p99 was then 12 s. A node there made only a thousand reads a second, but its machine was full, so each hand-over waited 1 to 2 ms for a core, twice, while the worker slept.
One preempted read from the page cache also passed for a slow disk. A read now counts for 1 ms at most.

To imitate the fleet, each hand-over was made to sleep for 1.5 ms:

| The worker waits for its batch's misses | Always | If they hold up an eighth of it | **A quarter** |
|---|---|---|---|
| 2,400 partitions, a fifth of the files evicted, slow hand-overs | 28.9 (71) | 35.5 (75) | 46.2 (67) |
| 75 partitions, an eighth of the cache, all evicted | 24.1 (94) | 21.9 (101) | 22.6 (116) |

Other misses go through the loop, which costs a few calls two turns and the worker nothing (48d9d0db). The full cold benchmark was not run again with this.
**The fleet still fell behind with it**, to a p99 of 18 s (00cb3743). Its hosts took up to 62% of a machine in that run, so it shows neither a gain nor the cause.

| Not kept, on the 75 partitions | With it | Always waiting, in the same run |
|---|---|---|
| Never waiting | 14.3 (262) | 15.7 (135) |
| Waiting while 32 tasks are parked (79ffb23e) | 16.2 (197); 18.6 (170) | 15.7 (135); 21.1 (104) |
| Waiting while one partition has 8 parked | 18.2 (173) | 21.1 (104) |
| A thread for each read, not for two | 18.3 (104) | 18.7 (102) |
| No guesses before a wait | 19.6 (105) | 18.7 (102) |

## Bytes written

One node with a heap of 2 GB took 46 million writes in 16 minutes on a busy machine, while its store grew from 10 to 13 GB. The first two minutes worked off the preload's merges, at 14.6 and 7.8 bytes for one of payload. The others wrote 5.0 to 7.4, and the run's last 400 s wrote 6.4.

| Writer | Bytes for one, after two minutes |
|---|---|
| The log, with its padding | 2.7 to 3.0 |
| Flushes | 1.0 to 1.1 |
| Merges | 1.2 to 3.6, rising |

The store was still growing, so merging had not reached its full rate. I expect a little over 7 once it has, so **the aim of 7 is met only as far as was measured**. Merging the lowest run later would save bytes and cost space. The log is the largest part, and was left alone.

## Wrong guesses

- That handing reads over sooner would cure the fleet, because it gained 70% on one machine.
- That busy loops on the same cores would imitate the fleet. With four of them, all rules gave 30 to 32 thousand.
