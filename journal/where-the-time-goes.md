# Where the time goes

The runs are in the order in which they were made. [The last](#the-whole-fleet-with-automatic-streams) is of a build after release 0.7.

## The question

Do 198 server cores carry the main job, with 60 million users, 300,000 partitions and 1.5 million writes/s, and what takes their time, with no fault, in a failure and in a return?
One machine of 32 cores cannot say. It holds a sixth of the cores, its nodes have a few peers and clients where the fleet's have 16 and 24, and they share one kernel, one disk and a network that costs almost nothing.
[Slices](real-fleet.md) have three times promised about twice too much, so this takes the 48 nodes.

## The answer

**They do not carry it.** The fleet peaks at about 1 million writes/s, a twelfth of the hardware's limit. It keeps up with 750,000, but with waits of seconds, so the faults ran at a quarter of the rate.
The full fleet of 4,000 machines was not run: this is 48 nodes of 4 cores in 24 racks and three zones, with three managers of 2 cores and 24 machines for the load.

It is one run of f0b6ed9af with `streams = 768` and [one fix](bugs/waiting-reads-multiply.md), TLS and `checks/bench/fleet/main-job.toml`. All 676 million requests of the main load passed the check.
The machines are virtual, their network runs through tunnels that use their cores, and their speeds differ by a factor of two. `checks/bench/fleet/table` prints all but the last row.

| | Start | Preload | Steady | Rack killed | Rack returns | Zone and leader cut off | Zone returns | Half the rate | The full rate | 36 s after that | Zipf 1.2 | Read back, check |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Thousands of writes/s offered |  |  | 359 | 359 | 359 | 359 | 359 | 750 | 1,437 | 375 | 375 |  |
| Carried |  | 1,289 | 360 | 367 | 360 | 380 | 359 | 738 | 984 | 371 | 308 |  |
| **Seconds taken / the limit** | 34 | 326 / 37 | 36 / 1.1 | 11 / 0.3 | 46 / 1.4 | 16 / 0.5 | 50 / 1.6 | 58 / 3.2 | 60 / 2.6 | 20 / 0.6 | 61 / 0.8 | 114 / 7.9 |
| **Half / 90% / the last machine finished, s** | 32 / 32 / 34 | 271 / 292 / 326 | 36 / 36 / 36 | 10 / 11 / 11 | 46 / 46 / 46 | 16 / 16 / 16 | 50 / 50 / 50 | 52 / 53 / 58 | 44 / 57 / 60 | 20 / 20 / 20 | 30 / 30 / 61 | 82 / 102 / 114 |
| Half / 90% / the last returning node at work again, s |  |  |  |  | 15 / 37 / 37 |  | 10 / 10 / 13 |  |  |  |  |  |
| **A write: p50 / p99, ms** |  |  | 51 / 426 | 53 / 279 | 49 / 459 | 43 / 885 | 47 / 246 | 98 / 6,029 | 5,767 / 28,312 | 51 / 2,490 | 55 / 56,623 |  |
| The bare path: p50 / p99 |  |  | 19 / 170 | 18 / 214 | 16 / 190 | 12 / 174 | 15 / 148 | 18 / 184 | 15 / 161 | 16 / 198 | 15 / 173 |  |
| **The longest write wait on half / 90% / all of the loads, s** |  |  | 4.3 / 4.5 / 4.7 | 0.7 / 0.8 / 0.8 | 7.1 / 7.5 / 7.6 | 1.9 / 2.0 / 2.2 | 1.1 / 1.2 / 1.4 | 8.0 / 12 / 17 | 26 / 32 / 36 | 5.6 / 5.8 / 6.0 | 1.3 / 5.7 / 59 |  |
| **Computing,** % of the nodes' cores: Understudy / collector and compiler | 3.0 / 10.0 | 22 / 7.9 | 19 / 3.0 | 20 / 3.1 | 21 / 4.0 | 18 / 3.7 | 22 / 3.9 | 28 / 5.8 | 33 / 6.2 | 23 / 4.1 | 14 / 2.6 | 16 / 4.0 |
| **Sending** | 2.5 | 22 | 24 | 22 | 23 | 15 | 24 | 22 | 21 | 24 | 24 | 8.2 |
| **Disk:** in the kernel / idle meanwhile | 0.2 / 0.5 | 3.3 / 1.9 | 2.1 / 2.0 | 2.3 / 1.9 | 2.4 / 1.9 | 2.0 / 1.3 | 2.7 / 2.0 | 2.1 / 1.4 | 2.0 / 1.2 | 2.7 / 1.9 | 2.6 / 2.7 | 1.1 / 0.6 |
| Measuring, and all else | 7.0 | 2.7 | 2.7 | 2.7 | 2.7 | 2.2 | 2.7 | 2.8 | 2.8 | 2.7 | 3.1 | 3.4 |
| **Waiting:** for the host / for work | 9.1 / 68 | 13 / 28 | 15 / 32 | 14 / 34 | 12 / 32 | 7.6 / 50 | 12 / 31 | 14 / 24 | 11 / 24 | 12 / 30 | 16 / 35 | 9.4 / 57 |
| A node's loop, % of one core: runs / waits for a core | 4.0 / 0.5 | 57 / 20 | 53 / 19 | 52 / 19 | 55 / 19 | 43 / 12 | 55 / 20 | 61 / 22 | 68 / 20 | 56 / 20 | 48 / 17 | 24 / 7.9 |
| Its workers together | 0.0 / 0.0 | 34 / 33 | 33 / 28 | 33 / 29 | 34 / 29 | 30 / 21 | 35 / 29 | 58 / 38 | 66 / 35 | 35 / 29 | 19 / 18 | 38 / 9.6 |
| A load's loop |  | 37 / 3.9 | 46 / 11 | 46 / 12 | 46 / 11 | 45 / 10 | 44 / 9.6 | 62 / 8.9 | 83 / 5.8 | 49 / 10 | 39 / 9.3 |  |
| The mean write waits for, ms: client and network / the primary's queue / logs and backups |  |  | 26 / 19 / 33 | 24 / 8.4 / 37 | 28 / 18 / 33 | 29 / 29 / 28 | 24 / 7.2 / 30 | 335 / 68 / 47 | 6,767 / 183 / 20 | 52 / 42 / 31 | 10,430 / 34 / 7.3 |  |
| Reconfigurations | 0 | 4,085 | 381 | 256 | 553 | 1,564 | 2,729 | 1,509 | 697 | 662 | 376 | 1,283 |
| The host took, %: of the last machine / of the median one | 24 / 4.9 | 40 / 6.2 | 35 / 15 | 46 / 18 | 11 / 17 | 28 / 18 | 59 / 14 | 56 / 16 | 52 / 11 | 57 / 12 | 39 / 13 | 13 / 5.5 |
| The slowest node during the longest wait: its mean write, what its host took, streams that it led |  |  | 0.7 s, 71%, 3 | 0.1 s, 34%, 2 | 1.0 s, 63%, 8 | 1.2 s, 28%, 29 | 0.4 s, 44%, 6 | 0.4 s, 30%, 19 | 0.5 s, 31%, 15 | 2.4 s, 66%, 20 | 0.1 s, 64%, 5 |  |
| **Why the last were last** | Waiting for others: the layout waits for the last node to start | A slower machine | A slower machine that led | The fault | A slower machine that led | A slower machine was given more work | Not traced | Slower machines | Slower machines, and then the loads' own | A slower machine that led | More work: one key has 19% of the calls | Not traced |

### How it is counted

- **The limit.** With nothing else running, the median machine sent 137 MiB/s and wrote 528. A write must send about 600 bytes and write about 900, so the networks allow 11.5 million writes/s, and the disks 30.
  The processors allow about 60, going by a bare prototype that does the same mix in 2.9 µs a write. The limit of a phase is its writes at 11.5 million a second, or the check's inboxes at the networks' rate.
  A round lasts as long as its load is offered, so its real limit is the *bare path*: one packet that takes a write's hops and syncs on the same busy machines.
- **Finished** is when a node first served, when a load had preloaded or checked, or when it had its last answer, to within a second. A wait runs from when the write was due.
- **The shares** come from each machine's `/proc`, once a second, up to the 90%. Sending is the loop's time in the kernel, the tunnel and the kernel's workers, which a profile showed to be mostly the tunnel's.
  Disk is the kernel time of the node's other threads but the workers. The primary's queue is what a trivial read takes inside a node, and the logs and backups are what an append takes more.
- **Flaws.** One load missed the rounds of the faults and of the full rate, so they have 23 of 24 parts. Half the rate came first, with no warm-up. The zone was cut 1 s into its phase, for 15 s, and the rack was down for 10 s.
  The data was on the machines' root disks of 32 GB. With Zipf 1.2, new loads took fresh users, and the seven with the hottest keys had not ended their check when the machines were given back. The other 17 passed.

## What it says

1. **The longest waits need no fault.** At a quarter of the rate, writes waited 4.7, 7.6 and 6.0 s, where a killed rack cost 0.8 s and a zone 2.2. Each time one node had lost two thirds of its time to its host, and still led.
   In the two cases that were traced it was the same node. It had been relieved, was given 3 and 8 streams back while it was as slow as before, and kept them for 5 and 11 s while its calls took 1 to 3 s.
   Both times it lost them only by being judged silent. The zone's failover likewise gave 29 streams to a node that was losing a third of its time, and relieved it after 5 s. *So move the slow ones' work, at once and for good.*
   We first took that node's own queues for the cause, but in the emulator pauses alone cost 0.7 s (`scenarios/waits/starved-machines.toml`). In the worst seconds its workers were idle.
   What starved was its tunnel, whose threads together waited for a core for 10 s in each second, while TCP sent 100 segments a second again. Slow and lossy links alone give 4.2 s there (`starved-links.toml`, seed 1).
2. **The typical write mostly waits for a core.** A third of the cores are idle, yet a loop is runnable and not running for a fifth of its time, and hosts take a seventh of everything. The bare path's p99 is 170 ms there, and in seconds without such a node the product's is about 250.
3. **Most of the cost is for each turn, and not for each write.** From a quarter of the rate to the peak, a node's writes grow 2.7 times, its loop's time 1.3 times and its machine's TCP segments, the tunnel's included, 1.2 times. Sending takes a quarter of the cores at any rate.
4. **At the peak the one loop is full,** running or waiting for a core for 88% of its time and losing most of the rest to the host, while a quarter of the cores idle. Its profile is flat.
   It spends 33 µs for each write that the node leads, and the workers 32. A quarter of the workers' time goes to warming memory, as 18,750 partitions fit in no cache.
5. **The loads' clients are full at the peak too,** at 45,000 to 60,000 calls/s each, so the peak may be theirs in part. The longest waits there are of loads on slow hosts.
6. **The fleet never rests.** It made ten reconfigurations a second with no fault, and copied about one stream a second from slow nodes to others.
7. **A key with 93,000 calls/s falls behind without end,** while its node's loop and workers are 59 and 34% busy. That fits [the pace of a flooding key](hot-keys.md#pacing-the-key), which is fixed whatever room the node has.
   The median load waited 1.3 s beside it.

## The first try

f0b6ed9af itself collapsed at the full rate, to 790,000 writes/s and waits of 88 s. Eight loops [stayed busy for good](bugs/waiting-reads-multiply.md), also once the load had gone, and more did so in the read-back, which missed 0.4% of the keys. No answer was wrong.
We first took the 2,900 reconfigurations of that minute for the cause. What showed the real one was nodes that led nothing, with a full loop and idle workers.

The two runs took 187 core-hours.

## After shared runs and the one rule for primaries

The question: do the store's shards, the cached rows and the rule for who leads what hold on separate, noisy machines, with 18,750 replicas on each? The first try's bug showed only there.
Half the fleet answers that: 24 nodes with the same data, rate and 24 clients for each.

8a4942a51 ran first, and then the build of the table above on the same machines, which skipped the faults. Each ran once, and all 626 million requests passed the check. They took 50 core-hours.
A cell is the p50 / p99 in ms, the bare path's p99 in brackets, and the longest write wait. The rates are those for each node.

| | f0b6ed9af and the fix | 8a4942a51 |
|---|---|---|
| The preload, where the limit is about 40 s | 235 s | 166 s |
| A quarter of the rate | 33 / 205 (58), 0.6 s | 30 / 377 (200), **2.0 s** |
| A rack killed; its return | | 0.5 s; 1.1 s |
| A zone and the leader cut off; their return | | 0.6 s; 0.9 s |
| Half the rate | 45 / 918 (106), 3.8 s | 30 / 156 (76), 0.8 s |
| The full rate, which is 750,000 writes/s | 717,000: 106 / 9,437 (105), 26 s | 743,000: 94 / 1,638 (98), 5.8 s |
| Its shares, %: computing, sending, disk, the host, idle | 43, 22, 3, 9, 21 | 44, 23, 3, 10, 17 |
| The loop; the workers, µs for a write that the node leads | 24; 26 | 22; 29 |
| Reconfigurations a second at a quarter of the rate | 0 | 19 |

- **The tail is much shorter from half the rate on, and a write costs as much as before.** So the gain is probably the rule for primaries. The changes were not run apart.
- **The new build's worse figure** came while the hosts were far busier, as the bare path shows. Its longest wait was at a healthy primary, and ended as another node was set aside, 6 s after it began. We take that for its backup.
- **The old build took 30,000 writes/s a node here, and 20,500 on the whole fleet.** The machines were others, but each client also had half the calls and half the links. So the fleet's peak was probably its clients' more than its nodes'.
  Its next run should tell, with `clients = 48`. This slice does not show that 48 nodes carry the full rate.
- Restarted nodes took 8 and 10 s to register, and 28 and 44 s to take half a share of the writes.

## What stands in the way

The limit is eight to twelve times the rates reached, and no one change closes that.

| Share of the nodes' cores at the full rate | What it is |
|---|---|
| 40% | Understudy's own code, at about 50 µs a write. No method has over 5% of the loop. Of the workers, finding blocks in their cache has 10% and warming memory 14%. |
| 23% | Sending, which is mostly the tunnel, and the same at a quarter of the rate. [Pacing](pacing.md) has tried longer gaps and fewer peers. |
| 17% | Idle, since one loop cannot use it. That loop ran or waited for a core for 92% of its time. Two loops would double the connections, and were not tried. |
| 10% | The hosts. They took up to 70% of single machines, and those made the longest waits. At the full rate their peers have no room to take their primaries. |

## A slice with two builds

The question: do the waits of the controller, of leaving backups out and of the staged return hold with separate kernels, disks and networks on shared hosts, at the full rate, and are they shorter than release 0.6's on the same machines?
One machine cannot say, since its nodes share their pauses and their network loses nothing. Nor has a roll from 0.6 or a flood ever run on more than one. 18 nodes are the fewest with three zones in which a rack is a small part.

### The answer

**At half the rate a zone's loss is much shorter than with release 0.6. At the full rate every wait is longer,** and no aim for a wait was met there.

These are 18 nodes of 4 cores in nine racks and three zones, with TLS, 22.5 million users and 28 clients on 14 machines (`checks/bench/fleet/slice.toml`). The full rate is 562,000 writes/s. All builds had the same machines and edf976f49's client.
Each cell is one run, and all 1,230 million requests passed the check. The runs took 104 core-hours.

| Longest write wait, s | Aim | Release 0.6, 1,350 partitions | e2eead359, the same, no streams | edf976f49, 112,500 partitions in streams |
|---|---|---|---|---|
| **Half the rate:** p99 in ms with no fault (the bare path's) | 50, or 1.5 times the bare path | 197 (100) | 106 (37) | 147 (26) |
| No fault | | 0.7 | 0.4 | 1.1 |
| A rack killed; its return | 0.6 | 0.2; 0.9 | 0.4; 0.7 | 1.2; 0.6 |
| A zone and the leader cut off; their return | 1 | 7.9; 6.5 | 1.8; 0.6 | 3.3; 1.6 |
| **The full rate:** p99 in ms with no fault | The same | 2,228 (94) | 1,507 (86) | 6,554 (28) |
| No fault | | 5.9 | 8.5 | 38 |
| A rack killed; its return | 0.6 | 6.1; 4.5 | 11; 17 | 44; 62 |
| A zone and the leader cut off; their return | 1 | 2.9; 3.8 | **12; 20** | 68; 59 |
| Thousands of writes/s carried without the zone | 562 | 561 | 508 | 371 |
| The workers, % of a core with no fault | | 89 | 99 | 105 |
| The most that a host took of a node, %: in the zone's loss at half the rate; at the full rate | | 16; 8 | 30; 4 | 5; 11 |

- **The roll from 0.6** to edf976f49 at half the rate took 280 s. Writes waited up to 1.9 s while the managers restarted and 5.7 s for the nodes, where the aim is 0.5. The slowest nodes then had almost no idle time left. That was not traced further.
- That cluster then began to gather its partitions, and 42 s later ran the faults at the full rate: 15 s for the rack, 25 s for the zone and 39 s after it. Two of the surviving machines lost over half their time to their hosts, so that is no comparison with 0.6.
- **A flood** of three times half the rate, for 30 s with streams, carried 530,000 writes/s, against 524,000 at the full rate just before. The loads had their last answers 21 s after it, where the aim is 5. Three times the full rate was not run.

This is the run with streams.

| | Start | Preload | No fault full | Zone cut full | No fault half | Rack killed half | Rack returns half | Zone cut half | Zone returns half | Flood at half | Check |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Thousands of writes/s offered |  |  | 563 | 562 | 281 | 282 | 281 | 281 | 281 | 844 |  |
| Carried |  | 835 | 558 | 371 | 281 | 281 | 281 | 281 | 282 | 530 |  |
| **Seconds taken / the limit** | 17 | 189 / 29 | 61 / 2.6 | 76 / 1.0 | 26 / 1.3 | 10 / 0.5 | 30 / 1.6 | 17 / 0.8 | 31 / 1.6 | 51 / 2.9 | 119 / 6.3 |
| **Half / 90% / the last machine finished, s** | 16 / 17 / 17 | 183 / 185 / 189 | 41 / 60 / 61 | 73 / 76 / 76 | 26 / 26 / 26 | 10 / 10 / 10 | 30 / 30 / 30 | 16 / 16 / 17 | 30 / 31 / 31 | 51 / 51 / 51 | 97 / 112 / 119 |
| Half / 90% / the last returning node at work again, s |  |  |  |  |  |  | 23 / 24 / 24 |  | never / never / never |  |  |
| **A write: p50 / p99, ms** |  |  | 393 / 6,554 | 6,816 / 32,506 | 43 / 147 | 51 / 377 | 47 / 188 | 61 / 1,180 | 66 / 557 | 7,864 / 25,166 |  |
| The bare path: p50 / p99 |  |  | 9.4 / 28 | 9.3 / 41 | 9.2 / 26 | 9.8 / 378 | 9.7 / 40 | 8.9 / 39 | 8.1 / 63 | 9.3 / 35 |  |
| **The longest write wait on half / 90% / all of the loads, s** |  |  | 17 / 36 / 38 | 60 / 67 / 68 | 0.6 / 0.9 / 1.1 | 1.1 / 1.2 / 1.2 | 0.6 / 0.6 / 0.6 | 2.1 / 3.2 / 3.3 | 1.4 / 1.5 / 1.6 | 38 / 39 / 40 |  |
| **Computing,** % of the nodes' cores: Understudy / collector and compiler | 5.3 / 21 | 33 / 8.5 | 46 / 5.2 | 35 / 7.8 | 32 / 2.8 | 33 / 3.0 | 34 / 5.2 | 31 / 3.2 | 33 / 3.6 | 46 / 4.2 | 21 / 2.3 |
| **Sending** | 2.6 | 26 | 23 | 13 | 29 | 24 | 27 | 18 | 23 | 24 | 10 |
| **Disk:** in the kernel / idle meanwhile | 0.7 / 0.6 | 5.7 / 1.2 | 2.0 / 0.7 | 2.1 / 0.8 | 2.4 / 1.6 | 2.5 / 1.2 | 2.8 / 1.3 | 2.0 / 0.7 | 3.0 / 1.7 | 2.0 / 0.9 | 0.8 / 0.7 |
| Measuring, and all else | 9.8 | 3.2 | 3.5 | 2.7 | 3.5 | 3.6 | 3.7 | 2.8 | 3.4 | 3.5 | 3.5 |
| **Waiting:** for the host / for work | 3.6 / 57 | 2.8 / 20 | 2.5 / 18 | 1.7 / 37 | 2.9 / 26 | 3.3 / 29 | 3.2 / 23 | 1.4 / 41 | 1.9 / 30 | 2.2 / 18 | 4.6 / 57 |
| A node's loop, % of one core: runs / waits for a core | 6.2 / 0.4 | 63 / 27 | 71 / 26 | 52 / 15 | 65 / 22 | 57 / 23 | 63 / 23 | 50 / 17 | 56 / 22 | 70 / 27 | 24 / 11 |
| Its workers together | 0.0 / 0.0 | 63 / 50 | 105 / 40 | 73 / 29 | 69 / 42 | 71 / 45 | 72 / 47 | 68 / 36 | 68 / 39 | 106 / 34 | 60 / 10 |
| A load's loop |  | 41 / 5.0 | 91 / 9.4 | 104 / 8.7 | 53 / 13 | 53 / 12 | 52 / 13 | 53 / 12 | 49 / 8.4 | 94 / 11 |  |
| The mean write waits for, ms: client and network / the primary's queue / logs and backups |  |  | 849 / 124 / 53 | 9,059 / 338 / 100 | 14 / 9.6 / 26 | 18 / 25 / 32 | 15 / 13 / 29 | 62 / 52 / 34 | 21 / 39 / 36 | 8,058 / 99 / 57 |  |
| Reconfigurations | 0 | 4,664 | 304 | 1,024 | 622 | 431 | 577 | 1,245 | 1,135 | 131 | 4,190 |
| The host took, %: of the last machine / of the median one | 11 / 1.4 | 16 / 2.8 | 1.1 / 1.0 | 47 / 2.0 | 2.2 / 1.8 | 9.2 / 4.5 | 12 / 5.6 | 14 / 3.6 | 3.5 / 4.5 | 6.5 / 2.5 | 0.7 / 0.7 |
| The slowest node during the longest wait: its mean write, what its host took, partitions that it led |  |  | 0.5 s, 2%, 7518 | 0.6 s, 2%, 6442 | 0.1 s, 14%, 9375 | 0.3 s, 17%, 9375 | 0.1 s, 6%, 7562 | 0.2 s, 1%, 13439 | 0.5 s, 5%, 9927 | 0.2 s, 6%, 10221 |  |
| **Why the last were last** | Waiting for others | A slower machine | More work than the loops can do | The same, on two thirds of them | Not traced | New primaries' reads | Not traced | New primaries' queues and reads | Primaries stayed uneven | More work | Not traced |

The full rate ran before the half, without a warm-up. In the round at half the rate the loads began 4 s late, and are lined up by that.

### What it says

1. **The full rate is these machines' peak,** so a wait there measures how far a build falls short, and grows for as long as the round lasts. The clients were not the limit: each loop of theirs ran about half of the time.
2. **The release has more room than this build.** Its workers take a tenth less, and it keeps up with a third of its nodes gone. Why this build then carries a tenth less was not traced. The hosts do not explain it.
3. **Many partitions still cost more.** The loop ran 71% of the time with 112,500 against 59% with 1,350. A tenth of its samples were in its primaries' ticks, which visit each partition that has a call waiting.
4. **The managers are not what writes wait for.** A killed rack was decided within 100 ms, and a zone with the leader in under a second.
5. **Cached blocks were fetched as cold ones.** After both faults, calls of a second had spent 650 to 950 ms "reading the disk", while the disk made at most 400 reads a second and the reading threads waited for a core. 98d4be364 mends that, and is in the middle column.
6. **The fleet still does not rest.** With streams it made 25 reconfigurations a second with no fault, and nodes led 3,600 to 14,700 partitions. 77e10bf00 takes away one cause. Streams were not run again after either change.

### What stands in the way

The one loop ran or waited for a core for 91 to 97% of its time at the full rate, while a sixth of the cores idled. At half the rate it still ran for 56 to 65%, so most of its cost is for each turn.
Raising its priority from outside gave 541,000 writes/s against 524,000, and left its wait for a core as it was. Two loops were not tried.

## Why the peak got worse

The question: which change since release 0.6 makes a fleet at its peak wait 11 to 20 s around a rack's or a zone's loss, where the release waits 3 to 6?
One machine shows the opposite, a peak that is a third higher. It has no tunnels, no uneven hosts, and data that fits its caches. Nine nodes with the slice's load and data for each are the fewest in which a rack is a ninth and a zone a third, as they were there.

### The answer

**On nine nodes it was the controller, and not the cost of a write.** A sound node leads 70,000 to 90,000 writes/s when it must, and needs 47,000 without a zone. So the full rate is only half of these machines' peak, and we had been wrong to call it their peak. What waited was one slow machine's share, for three reasons.

1. **Its queue stood in the clients.** [Shares](shares.md) keep a node's own queue at 100 to 200 ms, and the controller tried a busy peer only from 300. A survivor that lost half of its time to its host kept 114 to 117 primaries for 25 s, with 6 s of writes waiting outside. A node now [counts how old writes are](one-rule-for-slow-machines.md) when they come.
2. **[A zone that returned got no primaries](bugs/returned-zone-gets-no-primaries.md)** for 30 s, so nobody could take them.
3. **A roll with the managers first has no relief at all.** The new leader lacks the old rule, and the nodes' rule needs the feature level that the roll's end enables. One old node lost two thirds of its time and kept all 81 primaries, and another ended with 186. The manual now takes the nodes first. Keeping the old rule for the length of a roll would have meant keeping all that the controller replaced.

These are nine nodes of 4 cores with 675 partitions and 11 million users, all on the same machines, with the longest write wait in s. The full rate is 281,000 writes/s. Each cell is one run, and **the hosts differed between them**, so the rows with a slowed node say more than the others.

| | Release 0.6 | Before (e98604f06) | With 1 mended | With 1 and 2 |
|---|---|---|---|---|
| The full rate: p50 / p99 in ms with no fault | 43 / 557 | 26 / 119 | | 33 / 164 |
| A rack killed; its return | 8.4; 1.4 | 1.4; 1.8 | | 0.5; 1.0 |
| A zone cut off; its return | 2.0; 1.7 | **6.3; 8.4** | | 1.0; 0.7 |
| The most that a host took of a node in that cut | 11% | 39% | | 12% |
| A node loses half of its time (`rounds slow`), over the 15 s before the cut | 26 | 2.2 | 3.1 | 1.5 |
| Another zone is then cut off; it returns | 25; 17 | 0.9; 2.8 | 0.7; 1.0 | **8.4; 3.4** |
| The returning zone leads again after | 13 s | Over 30 s | Over 30 s | 4 s |
| The workers, % of a core with no fault | 65, 73 | 74, 77 | 81 | 81, 74 |

- **The last column's 8.4 s** is another matter. That time the slow node had been set aside, so the cut left a third of the partitions with one member. They [waited 8 s for a second copy](two-copies-or-15-seconds.md), as they are meant to.
- **The release is no better with a slow machine,** and can be far worse. It had been lucky with its hosts on the 18 nodes.
- **The roll from 0.6** at half the rate cost 8.4 s with the managers first. With the nodes first it cost 0.36 s, and 0.52 s while the managers restarted. That run's hosts were quieter, so it does not show how well the old leader relieves new nodes.
- **The peak** was 554,000 writes/s. One and a half times the full rate had a p99 of 410 ms.
- **The flood's slow end was the load's own.** Its scenario had no time-out, so its clients refused nothing, and 21 s is what that backlog takes.
- Only the run of the last column was read back and checked, with the release's slow round and the roll before it. It passed. The others were stopped early. All took 49 core-hours.

The other suspects were not switched off one by one, since these causes left nothing to explain. Profiles on one surviving node gave the workers a tenth more than the release's, and the loop the same.

A second question followed, for the same nine: with those causes gone, do 6,250 partitions in streams on each node carry the full rate, and does a flood end quickly when the clients have their usual time-out?

### Streams, floods and a small page cache

These are nine other machines, whose hosts took 10 to 18% of the time, and over half from single ones. The build has both mends, and the clients have their usual 30 s. Each column is one run, and all 386 million requests passed the check. They took 24 core-hours.

| The full rate | 675 partitions | 56,250 in streams |
|---|---|---|
| No fault: p50 / p99 in ms (the bare path's p99); the longest wait | 47 / 262 (67); 0.8 s | 115 / 655 (68); 4.5 s |
| A rack killed; its return, up to the cut | 0.9; 2.8 s | 4.5; 1.0 s |
| A zone cut off; its return | 6.6; 0.9 s | 10; 1.7 s |
| Requests that the clients refused in that round | 5.8% | 15% |
| Three times the rate: thousands of writes/s carried | 493 | 333 |
| From 5 s after it: p50 / p99 | 47 / 246 | 111 / 492, but for one starved load |
| A third as much page cache as data: p50 / p99; refused | 90 / 721; 4% | 131 / 918; 10%, and one load missed it |

- **With a time-out, a flood ends with its load.** The excess is refused after 3 s of growth.
- **Both zones were cut off before the rack was whole again,** so some partitions had one member, and waited for a second.
- **Refusing hides a slow node, and outlasts its cause.** Once a client refuses, its backlog stays short, so writes come young and the controller sees little. In the first column one node that lost a quarter of its time carried under half of its share for 10 s, while others had room. The fleet refused 10 to 25% for 45 s. A client could tell each node how much it refuses for it. That needs a new message, and was not built.

## The whole fleet with release 0.7

The question: with those causes gone, do 48 nodes carry 1.5 million writes/s for 60 million users, with 3,600 partitions and with 300,000, and how long do writes wait beside release 0.6 on the same machines?
Nine nodes cannot say. Each of theirs has 6 peers and 14 clients where the fleet's have 16 and 64, the slowest of 48 machines is slower than the slowest of nine, and slices have promised too much four times.

### The answer

**With 3,600 partitions they carry 94% of it, as release 0.6 does, and with waits of seconds.** The gain that nine nodes showed is small here: a rack at the full rate and the tail with no fault are better, and both faults at half the rate and the zone at the full rate are worse.
[The table](#beside-release-06) is below. Release 0.6 ran first, with the client of 68337ad3e. It was then rolled in part to 39fb0dd67. The two runs of release 0.7 are of 6b261f5c2, each on new data. All 3,290 million requests passed the check, and the runs took 255 core-hours.

This is the run with 3,600 partitions. The waits of the row for the rack's return are those of the zone, which began in its last second. The row of offered writes leaves out those that were refused.

| | Preload | No fault half | Rack killed half | Zone cut half | No fault full | Rack killed full | Rack returns full | Zone cut full | Zone returns full | Flood full | Cold full | Check |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Thousands of writes/s offered |  | 750 | 750 | 750 | 1,404 | 1,434 | 1,433 | 1,272 | 1,242 | 2,350 | 1,183 |  |
| Carried | 2,387 | 750 | 754 | 752 | 1,406 | 1,434 | 1,434 | 1,272 | 1,245 | 2,093 | 1,232 |  |
| Requests refused or given up, in the whole round |  | 0 | 0 | 0 | 22,535,700 | 22,535,700 | 22,535,700 | 22,535,700 | 22,535,700 | 86,205,546 | 10,210,118 |  |
| **Seconds taken / the limit** | 176 / 45 | 33 / 2.0 | 11 / 0.8 | 15 / 1.2 | 27 / 3.7 | 11 / 1.5 | 51 / 4.6 | 27 / 2.0 | 31 / 4.0 | 51 / 6.7 | 32 / 3.9 | 101 / 1.6 |
| **Half / 90% / the last machine finished, s** | 158 / 159 / 176 | 33 / 33 / 33 | 10 / 10 / 11 | 15 / 15 / 15 | 26 / 27 / 27 | 11 / 11 / 11 | 39 / 42 / 51 | 25 / 26 / 27 | 31 / 31 / 31 | 31 / 39 / 51 | 31 / 31 / 32 | 86 / 95 / 101 |
| Half / 90% / the last returning node at work again, s |  |  |  |  |  |  | never / never / never |  | 15 / never / never |  |  |  |
| **A write: p50 / p99, ms** |  | 51 / 311 | 51 / 2,490 | 49 / 524 | 123 / 885 | 98 / 557 | 102 / 426 | 139 / 2,621 | 139 / 983 | 410 / 16,777 | 164 / 1,180 |  |
| The bare path: p50 / p99 |  | 17 / 237 | 14 / 114 | 14 / 71 | 23 / 194 | 16 / 201 | 16 / 102 | 14 / 220 | 14 / 76 | 16 / 118 | 15 / 186 |  |
| **The longest write wait on half / 90% / all of the loads, s** |  | 8.4 / 8.5 / 8.5 | 8.4 / 8.4 / 8.5 | 8.3 / 8.4 / 8.4 | 3.6 / 3.8 / 4.9 | 1.4 / 1.7 / 2.0 | 9.0 / 12 / 21 | 19 / 21 / 23 | 8.6 / 9.7 / 11 | 5.1 / 9.3 / 23 | 3.9 / 4.7 / 4.9 |  |
| **Computing,** % of the nodes' cores: Understudy / collector and compiler | 28 / 5.0 | 26 / 1.5 | 26 / 1.8 | 21 / 1.9 | 33 / 1.7 | 34 / 1.5 | 34 / 2.3 | 24 / 2.2 | 34 / 2.4 | 42 / 2.5 | 36 / 2.7 | 33 / 1.8 |
| **Sending** | 28 | 28 | 29 | 20 | 28 | 28 | 29 | 23 | 28 | 25 | 26 | 24 |
| **Disk:** in the kernel / idle meanwhile | 2.9 / 1.6 | 2.8 / 1.8 | 2.5 / 1.5 | 1.5 / 1.0 | 1.9 / 0.9 | 2.1 / 0.9 | 2.6 / 0.9 | 1.6 / 0.6 | 3.3 / 1.1 | 2.2 / 0.8 | 5.3 / 1.3 | 5.0 / 1.5 |
| Measuring, and all else | 3.0 | 3.0 | 3.0 | 2.4 | 3.2 | 3.1 | 3.2 | 2.2 | 3.1 | 3.0 | 3.5 | 4.5 |
| **Waiting:** for the host / for work | 9.5 / 21 | 12 / 25 | 9.1 / 28 | 6.8 / 46 | 13 / 18 | 8.0 / 23 | 7.9 / 20 | 6.4 / 40 | 5.9 / 22 | 7.0 / 17 | 8.2 / 17 | 11 / 19 |
| A node's loop, % of one core: runs / waits for a core | 66 / 26 | 57 / 24 | 58 / 24 | 44 / 16 | 59 / 32 | 58 / 32 | 59 / 34 | 43 / 22 | 56 / 32 | 60 / 34 | 54 / 41 | 49 / 38 |
| Its workers together | 51 / 43 | 47 / 38 | 47 / 38 | 44 / 28 | 77 / 49 | 78 / 48 | 78 / 50 | 67 / 33 | 75 / 49 | 104 / 47 | 78 / 68 | 69 / 62 |
| A load's loop | 57 / 16 | 64 / 29 | 66 / 31 | 60 / 23 | 85 / 27 | 82 / 25 | 83 / 26 | 84 / 21 | 83 / 23 | 127 / 23 | 86 / 22 |  |
| The mean write waits for, ms: client and network / the primary's queue / logs and backups |  | 22 / 43 / 2.7 | 31 / 58 / 31 | 21 / 59 / 9.8 | 44 / 138 / 0.0 | 33 / 92 / 0.3 | 34 / 87 / 0.0 | 105 / 170 / 0.0 | 65 / 118 / 0.0 | 2,399 / 131 / 0.0 | 75 / 151 / 0.0 |  |
| Reconfigurations | 35,440 | 5,006 | 3,007 | 7,634 | 1,052 | 1,766 | 1,346 | 9,125 | 13,306 | 1,660 | 8,141 | 4,495 |
| The host took, %: of the last machine / of the median one | 31 / 13 | 48 / 16 | 52 / 6.5 | 33 / 9.4 | 9.8 / 13 | 0.2 / 9.3 | 19 / 11 | 17 / 10 | 38 / 8.7 | 53 / 12 | 20 / 12 | 35 / 6.7 |
| The slowest node during the longest wait: its mean write, what its host took, partitions that it led |  | 1.6 s, 28%, 28 | 2.8 s, 27%, 28 | 0.6 s, 17%, 84 | 1.2 s, 62%, 10 | 0.4 s, 50%, 43 | 1.0 s, 3%, 83 | 1.0 s, 4%, 83 | 0.9 s, 25%, 36 | 0.2 s, 21%, 75 | 0.5 s, 40%, 72 |  |

This is the run with 300,000 partitions in 768 streams. It carried 1.22 million writes/s, where the first run on this page carried 1 million on other machines. Its collector takes a quarter of a core, against a twentieth. Its warm-up at half the rate waited 7.0 s.

| | Preload | No fault half | Rack killed half | Zone cut half | No fault full | Rack killed full | Zone cut full | Zone returns full |
|---|---|---|---|---|---|---|---|---|
| Thousands of writes/s offered |  | 750 | 750 | 750 | 1,223 | 1,245 | 937 | 976 |
| Carried | 1,871 | 750 | 750 | 748 | 1,223 | 1,247 | 947 | 976 |
| Requests refused or given up, in the whole round |  | 1,283,983 | 1,283,983 | 1,283,983 | 61,415,268 | 61,415,268 | 61,415,268 | 61,415,268 |
| **Seconds taken / the limit** | 225 / 34 | 25 / 1.5 | 11 / 0.6 | 16 / 0.9 | 27 / 2.5 | 11 / 1.0 | 17 / 1.1 | 31 / 2.4 |
| **Half / 90% / the last machine finished, s** | 207 / 211 / 225 | 25 / 25 / 25 | 11 / 11 / 11 | 16 / 16 / 16 | 27 / 27 / 27 | 11 / 11 / 11 | 16 / 16 / 17 | 31 / 31 / 31 |
| Half / 90% / the last returning node at work again, s |  |  |  |  |  |  |  | 21 / never / never |
| **A write: p50 / p99, ms** |  | 66 / 262 | 63 / 229 | 82 / 852 | 139 / 655 | 139 / 524 | 197 / 4,063 | 172 / 688 |
| The bare path: p50 / p99 |  | 14 / 88 | 14 / 70 | 12 / 66 | 16 / 103 | 14 / 74 | 12 / 104 | 17 / 130 |
| **The longest write wait on half / 90% / all of the loads, s** |  | 0.9 / 1.2 / 1.3 | 0.6 / 0.7 / 0.8 | 2.3 / 2.4 / 2.4 | 2.9 / 4.2 / 4.4 | 1.9 / 2.0 / 2.0 | 10 / 11 / 12 | 4.9 / 5.1 / 5.2 |
| **Computing,** % of the nodes' cores: Understudy / collector and compiler | 28 / 11 | 28 / 6.0 | 29 / 5.5 | 15 / 3.5 | 36 / 6.5 | 36 / 6.8 | 22 / 5.8 | 35 / 8.2 |
| **Sending** | 25 | 28 | 28 | 33 | 26 | 25 | 25 | 24 |
| **Disk:** in the kernel / idle meanwhile | 3.0 / 1.3 | 2.2 / 1.2 | 2.1 / 1.1 | 1.0 / 0.9 | 1.8 / 0.8 | 1.6 / 0.7 | 1.2 / 0.7 | 2.4 / 1.0 |
| Measuring, and all else | 3.0 | 3.0 | 3.0 | 1.4 | 3.1 | 3.0 | 1.8 | 3.1 |
| **Waiting:** for the host / for work | 9.0 / 20 | 8.0 / 23 | 6.4 / 26 | 5.2 / 40 | 8.7 / 17 | 6.5 / 20 | 5.4 / 38 | 9.6 / 18 |
| A node's loop, % of one core: runs / waits for a core | 62 / 28 | 60 / 28 | 58 / 26 | 46 / 19 | 64 / 31 | 63 / 31 | 48 / 19 | 61 / 31 |
| Its workers together | 53 / 46 | 58 / 44 | 61 / 43 | 54 / 34 | 84 / 46 | 84 / 44 | 64 / 30 | 77 / 45 |
| A load's loop | 48 / 13 | 61 / 24 | 62 / 28 | 61 / 21 | 82 / 24 | 83 / 24 | 92 / 17 | 87 / 25 |
| The mean write waits for, ms: client and network / the primary's queue / logs and backups |  | 20 / 19 / 40 | 21 / 16 / 36 | 27 / 78 / 41 | 56 / 65 / 54 | 52 / 59 / 55 | 102 / 205 / 63 | 102 / 53 / 60 |
| Reconfigurations | 23,826 | 804 | 340 | 1,746 | 1,262 | 571 | 2,256 | 2,806 |
| The host took, %: of the last machine / of the median one | 45 / 13 | 30 / 7.4 | 33 / 15 | 3.5 / 8.0 | 30 / 14 | 56 / 11 | 22 / 7.7 | 12 / 18 |
| The slowest node during the longest wait: its mean write, what its host took, partitions that it led |  | 0.2 s, 61%, 1172 | 0.1 s, 6%, 8202 | 0.7 s, 7%, 8202 | 0.7 s, 4%, 1562 | 0.5 s, 3%, 1562 | 1.8 s, 55%, 6642 | 0.5 s, 2%, 1172 |

### What it says

1. **Setting a slow node aside makes the next fault a double one.** Both 8.5 s at half the rate are the wait for a second copy. Two nodes had been set aside 10 s before the rack was killed, and 272 partitions still lacked a member when the zone went. Release 0.6 had 61 and 3 such partitions at those moments, which may be luck.
2. **The 23 s break the promise, and were not traced to the end.** 128 partitions lacked a member before the cut. One survivor lost 55 to 80% of its time and was set aside a second into it. The disk of another stopped for half a second, 10 and 24 s after the cut. The longest waits ended at about the second of those, when 160 partitions took stand-ins. Half of the loads waited 19 s or more. No test shows it.
3. **Slices promised too much a fifth time.** Nine nodes peaked at twice the full rate, and 48 at 1.4 times. The median write takes 123 ms against 33 to 47. Sending takes 28% of the cores, and the loop runs or waits for a core for 91% of its time.
4. **The fleet does not rest.** At half the rate with no fault it made 200 reconfigurations a second, and release 0.6 made 56.
5. **A roll waits for a whole cluster,** which this one seldom was: 44 s for a rack, where the nine nodes took 15. The managers' turn never came.
6. **The loads were not the limit at the full rate,** where each of their loops ran for 43% of the time. In the flood six of them were, and five joined the next round 3 to 19 s late.

In the round at half the rate, the managers had changed their leader just before, so that cut of release 0.7 missed it. Release 0.6 waited 7.2 s in its warm-up at half the rate, which the table leaves out, and release 0.7 1.3 s.

### Beside release 0.6

Each column is one run, on the same machines. A rack is killed for 10 s, and 30 s later a zone is cut off for 15 s. Each cell includes the return.

| | Aim | Release 0.6, 3,600 partitions | 6b261f5c2, 3,600 | 6b261f5c2, 300,000 in streams |
|---|---|---|---|---|
| **Half the rate:** p50 / p99 in ms with no fault | p99: 50, or 1.5 times the bare path | 51 / 229 | 51 / 311 | 66 / 262 |
| The bare path's p99 | | 97 | 237 | 88 |
| Longest write wait: no fault | | 1.0 s | 2.4 s | 1.3 s |
| A rack | 0.6 s | 0.9 s | 8.5 s | 1.2 s |
| A zone | 1 s | 2.5 s | 8.5 s | 3.3 s |
| Calls refused, faults included | | 0.6% | None | 1.1% |
| **The full rate:** million writes/s carried with no fault | 1.5 | 1.41 | 1.41 | 1.22 |
| p50 / p99 in ms | The same | 90 / 1,114 | 123 / 885 | 139 / 655 |
| The bare path's p99 | | 119 | 194 | 103 |
| Longest write wait: no fault | | 7.3 s | 4.9 s | 4.4 s |
| A rack | 0.6 s | 10 s | 2.1 s | 5.0 s |
| A zone, with the managers' leader | 1 s | 9.1 s | **23 s** | 12 s |
| Calls refused, faults included | | 13% | 9% | 26% |

Waits of 8 s or more mostly come from two faults at once. On such hosts some machine is often set aside as slow, or still catching up. A further loss then leaves partitions with one member, and their writes [wait 8 s for a second copy](../docs/recovery.md#when-one-node-is-left). During the 23 s, one more node was set aside and another's disk stopped twice.

With 300,000 partitions the fleet carries half the rate, but not the full one. Without a zone it carried 0.95 million writes/s.

### Floods, little memory and a roll

These have 3,600 partitions.

| | Aim | 6b261f5c2 |
|---|---|---|
| Three times the full rate, for 30 s | 90% of the peak | 2.1 million writes/s, the most that this fleet showed with this mix. Six of the 32 machines of the load fell behind themselves, by up to 23 s. |
| From 5 s after that | Normal | p50 127 and p99 524 ms, on the machines that had caught up |
| The full rate, with a third as much page cache as data | Twice the p99 | p99 1,180 ms, but with 17% of the calls refused |
| A [roll](../docs/upgrades.md#a-new-release-of-understudy) from release 0.6, at half the rate | 0.5 s | Writes waited up to 3.4 s. Only 9 of the 24 racks were done in 400 s, since each waits until the cluster is whole. This was a slightly earlier build. |

## The slice after the fixes of 0.7

The question: on separate machines, with 1,350 partitions and no streams, does 4ad75f803 wait longer than release 0.6 around a rack's and a zone's loss near its peak, what do those writes wait for, and do two loops use the cores that one leaves idle?
One machine cannot say. It has no tunnels and no uneven hosts, and nine nodes on it do not show the 20 s that 18 machines once did. 18 nodes are the fewest with three zones in which a rack is a small part and a node has a fleet's peers.

### The answer

**Its peak is 5% above release 0.6's, and both wait 8 s when a zone goes before a rack is whole again.** One partition of 4ad75f803 waited 28 s. Two loops carry less than one.

These are 18 nodes of 4 cores in nine racks, with TLS, 22.5 million users and 28 clients on 14 machines (`checks/bench/fleet/18-nodes.toml`). All builds had the same machines. A rack is killed for 10 s, and 30 s after its restart a zone is cut off for 15 s.
*High* is 750,000 writes/s, which is 80% of the peak, and *full* is the brief's rate for each node, 562,000. Each column is one run. All 1,860 million requests passed the check, and the runs took 110 core-hours.

| Longest write wait, s | Release 0.6 | 4ad75f803 | The same, on 0.6's data and with its client |
|---|---|---|---|
| The peak, thousands of writes/s | 880 | 922 | |
| **High:** p50 / p99 in ms with no fault | 86 / 557 | 66 / 410 | 90 / 344 |
| Thousands carried then | 710 | 750 | 750 |
| No fault | 1.7 | 2.4 | 0.8 |
| A rack killed | 0.9 | Flawed | 2.6 |
| A zone and the leader cut off; their return | 8.2; 1.9 | 6.1; 2.4 | **28**, one partition; 8.7 for others |
| Calls refused in that round | 11% | 5.6% | 6.7% |
| **Full:** p50 / p99 with no fault | 45 / 852 | 47 / 205 | |
| No fault; a rack killed | 2.2; 2.1 | 0.7; flawed | |
| A zone cut off; its return | 7.7; 3.6 | 1.3; 4.7 | |

In the flawed cells (5.3 and 3.4 s) the script that drove the run started its next step on every node in the very second of the kill, and took most of their cores. `rounds` now waits. The last column's nodes had just been restarted, and its warm-up waited 8.6 s.

This is the middle column.

| | Preload | Peak | No fault high | Rack returns high | Zone cut high | Zone returns high | No fault full | Zone cut full | Zone returns full | Check |
|---|---|---|---|---|---|---|---|---|---|---|
| Thousands of writes/s offered |  | 934 | 750 | 738 | 624 | 657 | 563 | 562 | 434 |  |
| Carried | 1,015 | 922 | 750 | 739 | 624 | 658 | 562 | 560 | 435 |  |
| Requests refused or given up, in the whole round |  | 6,343,349 | 6,703,338 | 6,703,338 | 6,703,338 | 6,703,338 | 5,121,498 | 5,121,498 | 5,121,498 |  |
| **Seconds taken / the limit** | 155 / 30 | 26 / 4.4 | 26 / 3.6 | 31 / 4.2 | 16 / 1.8 | 31 / 3.8 | 25 / 2.7 | 16 / 1.6 | 31 / 2.5 | 63 / 6.1 |
| **Half / 90% / the last machine finished, s** | 152 / 154 / 155 | 26 / 26 / 26 | 26 / 26 / 26 | 31 / 31 / 31 | 16 / 16 / 16 | 31 / 31 / 31 | 25 / 25 / 25 | 16 / 16 / 16 | 31 / 31 / 31 | 55 / 61 / 63 |
| Half / 90% / the last returning node at work again, s |  |  |  | never / never / never |  | 12 / 18 / 18 |  |  | 23 / 28 / 28 |  |
| **A write: p50 / p99, ms** |  | 156 / 983 | 66 / 410 | 98 / 524 | 172 / 1,835 | 102 / 524 | 47 / 205 | 86 / 688 | 70 / 1,573 |  |
| The bare path: p50 / p99 |  | 9.6 / 74 | 9.6 / 83 | 9.0 / 78 | 9.2 / 64 | 9.0 / 75 | 9.5 / 79 | 9.0 / 78 | 9.5 / 53 |  |
| **The longest write wait on half / 90% / all of the loads, s** |  | 1.8 / 1.9 / 1.9 | 1.8 / 2.4 / 2.4 | 1.3 / 1.4 / 1.7 | 6.1 / 6.1 / 6.1 | 1.9 / 2.3 / 2.4 | 0.7 / 0.7 / 0.7 | 1.2 / 1.2 / 1.3 | 4.6 / 4.7 / 4.7 |  |
| **Computing,** % of the nodes' cores: Understudy / collector and compiler | 30 / 7.3 | 46 / 2.6 | 41 / 1.8 | 43 / 4.3 | 35 / 2.7 | 40 / 2.6 | 37 / 1.6 | 34 / 2.4 | 36 / 2.7 | 45 / 2.0 |
| **Sending** | 25 | 25 | 29 | 26 | 16 | 25 | 29 | 17 | 26 | 20 |
| **Disk:** in the kernel / idle meanwhile | 4.1 / 1.2 | 2.8 / 0.7 | 2.7 / 0.8 | 3.3 / 0.8 | 2.4 / 0.6 | 3.9 / 1.0 | 3.0 / 1.2 | 2.5 / 0.8 | 3.5 / 1.4 | 1.4 / 0.6 |
| Measuring, and all else | 3.3 | 2.8 | 2.8 | 3.0 | 2.3 | 2.8 | 2.9 | 2.2 | 2.9 | 2.9 |
| **Waiting:** for the host / for work | 4.0 / 25 | 5.4 / 14 | 5.8 / 16 | 4.8 / 16 | 3.7 / 37 | 5.2 / 19 | 6.2 / 19 | 4.5 / 37 | 6.1 / 22 | 5.6 / 23 |
| A node's loop, % of one core: runs / waits for a core | 63 / 20 | 65 / 30 | 66 / 28 | 63 / 29 | 47 / 19 | 59 / 28 | 66 / 24 | 46 / 19 | 62 / 24 | 39 / 29 |
| Its workers together | 54 / 41 | 113 / 48 | 91 / 54 | 100 / 53 | 83 / 35 | 95 / 50 | 77 / 51 | 74 / 36 | 72 / 47 | 135 / 27 |
| A load's loop | 40 / 3.8 | 90 / 10 | 76 / 14 | 77 / 11 | 79 / 9.5 | 77 / 11 | 66 / 14 | 65 / 8.6 | 66 / 8.9 |  |
| The mean write waits for, ms: client and network / the primary's queue / logs and backups |  | 103 / 107 / 0.2 | 17 / 71 / 0.0 | 37 / 91 / 0.0 | 133 / 151 / 0.0 | 53 / 81 / 0.0 | 14 / 42 / 1.5 | 41 / 101 / 0.0 | 58 / 141 / 0.0 |  |
| Reconfigurations | 6,966 | 502 | 232 | 1,298 | 3,236 | 3,982 | 776 | 3,191 | 7,367 | 994 |
| The host took, %: of the last machine / of the median one | 3.8 / 1.9 | 2.2 / 2.3 | 2.8 / 3.0 | 4.9 / 3.2 | 5.6 / 4.3 | 2.0 / 2.2 | 20 / 3.9 | 3.9 / 2.9 | 2.3 / 2.5 | 9.8 / 1.3 |
| The slowest node during the longest wait: its mean write, what its host took, partitions that it led |  | 0.3 s, 55%, 22 | 0.4 s, 57%, 23 | 0.1 s, 2%, 71 | 0.7 s, 2%, 108 | 0.2 s, 55%, 34 | 0.2 s, 55%, 5 | 0.4 s, 2%, 128 | 1.5 s, 40%, 171 |  |
| **Why the last were last** | A slower machine | More work than the cores can do | A slower machine that led | Not traced | The survivors' queues, with uneven primaries | Slower machines | A slower machine | The fault | [A wrong change of leader](bugs/returning-manager-takes-the-lead.md) | |

The networks carried 3.1 GB/s, which allows 5.2 million writes/s. A read waits for its partition's commits too, so the row of steps books most of the backups' time as the primary's queue.

`look` prints each node's primaries, thousands of writes and queue in ms for each second. These are six of the twelve survivors of the cut at the high rate. The third loses half of its time to its host.

| Second | | | | | | |
|---|---|---|---|---|---|---|
| 0 | 41 / 16 / 52 | 115 / 51 / 79 | 13 / 6 / 114 | 137 / 56 / 89 | 58 / 29 / 73 | 47 / 22 / 36 |
| 1 | 96 / 29 / 442 | 124 / 67 / 311 | 34 / 13 / 550 | 137 / 80 / 258 | 108 / 23 / 395 | 112 / 30 / 511 |
| 2 | 96 / 43 / 406 | 168 / 79 / 183 | 34 / 18 / 534 | 211 / 88 / 114 | 96 / 32 / 694 | 112 / 47 / 426 |
| 4 | 96 / 56 / 85 | 168 / 57 / 93 | 34 / 15 / 70 | 211 / 85 / 96 | 96 / 34 / 738 | 112 / 56 / 873 |
| 6 | 96 / 51 / 78 | 168 / 71 / 105 | 34 / 17 / 90 | 211 / 86 / 93 | 96 / 52 / 1,855 | 112 / 47 / 93 |

### What it says

1. **The 20 s of the earlier slice were no cost of a write.** The two builds' loops and workers take the same time within a twentieth.
2. **A returned rack is not whole after 30 s,** with either build, so the zone's loss is a second fault. Its partitions have one member, and wait 8 s for a second copy.
3. **In the 28 s** one partition had gone to a node of that rack, and none of its calls was ever run. The node carried 50,000 writes/s of others meanwhile. The logs do not say what it waited for.
4. **At 80% of the peak, two zones cannot carry three zones' load.** The survivors took 600,000 to 625,000 writes/s, and the clients refused the rest.
5. **All threads wait for a core.** At the peak a node's four cores go to the workers (1.13), the tunnel (0.9), the loop (0.65), merges (0.23) and the collector (0.08). The loop waits for a core for another 0.3, and 0.55 are idle.

### The loop's options

These ran on the same machines, with 574fdf1cb. The first four shared their data, and the nodes were restarted between them. A peak is what 20 s at twice the full rate carried.

| | As it was, first and last | Long TCP segments | Sockets and TLS on a thread | Both | Two loops, with long segments |
|---|---|---|---|---|---|
| The peak, thousands of writes/s | 817; 870 | 941 | 909 | 940 | 775 |
| p50 / p99 at the full rate, ms | 61 / 279 | 49 / 164 | 70 / 188 | 66 / 188 | 63 / 229 |
| Thousands of packets a second from a node, then | 13.8 | 8.5 | 14.0 | 8.3 | 10.1 |
| The hosts took at the peak, % | 4.8; 6.8 | 5.5 | 3.1 | 2.8 | 9.3 |

The thread's 4% is about what the hosts took less in its run. The loads' loops ran for under half of their time, so they were not the limit.

## The slice again

The question: with a rack that catches up sooner, a slow member kept as a second copy, fewer packets and a calmer controller, do the same 18 nodes lose a rack and a zone within 2 s at 80% of their peak, and no worse than release 0.6 on the same machines?
The emulator says so, but it had shown neither the 28 s nor the wrong change of leader.

### The answer

**Nearly: 2.2 s where release 0.6 waited 8.9, and it carries a quarter more.** These are other machines than above, with the same method. dfe3e3214 ran first. All 810 million requests passed the check, and the runs took 41 core-hours.

| Longest write wait, s | Release 0.6 | dfe3e3214 |
|---|---|---|
| Thousands of writes/s carried, of 1,125 offered | 884 | 1,111, with none refused |
| **At 750,000 writes/s:** p50 / p99 in ms with no fault (the bare path's p99) | 82 / 410 (34) | 47 / 131 (25) |
| No fault; a rack killed | 1.8; 1.8 | 0.4; 1.0 |
| A zone and the leader cut off; their return | 8.9; 1.1 | 2.2; 1.1 |
| Thousands of writes/s carried without the zone | 580 | 749 |
| Calls refused in that round | 13% | 0.7% |
| Reconfigurations a second with no fault | 0 | 14 |
| **At 562,000:** no fault; a rack killed | | 0.9; 0.3 |
| A zone cut off; its return | | 1.4; 1.3 |
| The hosts took of the median load's machine, % | 2.0 to 6.5 | 0.9 to 4.0 |

The rate of 750,000 was chosen as 80% of the earlier peak. It is 85% of the release's, and at most 68% of this build's, whose peak was not reached. So the wait at 80% of its own peak is not known.

## The whole fleet with automatic streams

The question: with the streams that `auto_streams` chooses, do 48 nodes carry 1.5 million writes/s for 60 million users in 300,000 partitions, and how long do writes wait as a rack and a zone leave and return?
The slice had 225 replicas and 28 clients for each node, where these have 18,750 and 64, and slices have promised too much five times.

### The answer

**With long segments they carry it while nothing fails, and without them 93% of it. Every aim for a wait is missed.** [The manual](../docs/real-fleet.md#the-main-job) has both runs side by side. They had the same machines, 1,536 streams and new data. All 1,912 million requests passed the check, and the runs took 153 core-hours.

02f29331d ran first, with long segments, which were then on. 1d38e1778 has them off, as they are shipped, and a smaller first batch for a learner. Its nodes sent 11,800 packets a second against 5,100, and their hosts took 7% in both runs. We take the segments for most of the difference, but each build ran once. This is the second run. Its zone was cut within the last second of the rack's column.

| | Preload | No fault full | Rack killed full | Rack returns full | Zone cut full | Zone returns full | No fault half | Rack killed half | Rack returns half | Zone cut half | Zone returns half | Peak | Check |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Thousands of writes/s offered |  | 1,387 | 1,261 | 1,271 | 1,049 | 1,031 | 750 | 749 | 750 | 742 | 674 | 1,494 |  |
| Carried | 1,488 | 1,391 | 1,252 | 1,269 | 1,060 | 1,032 | 750 | 748 | 744 | 746 | 682 | 1,458 |  |
| Requests refused or given up, in the whole round |  | 44,439,266 | 44,439,266 | 44,439,266 | 44,439,266 | 44,439,266 | 3,192,127 | 3,192,127 | 3,192,127 | 3,192,127 | 3,192,127 | 20,165,232 |  |
| **Seconds taken / the limit** | 282 / 32 | 35 / 2.6 | 13 / 1.0 | 41 / 2.9 | 17 / 1.2 | 31 / 2.4 | 26 / 1.4 | 11 / 0.6 | 33 / 1.7 | 25 / 0.9 | 31 / 1.6 | 23 / 2.2 | 82 / 0.0 |
| **Half / 90% / the last machine finished, s** | 257 / 265 / 282 | 35 / 35 / 35 | 12 / 13 / 13 | 37 / 39 / 41 | 16 / 17 / 17 | 31 / 31 / 31 | 25 / 25 / 26 | 11 / 11 / 11 | 32 / 32 / 33 | 23 / 24 / 25 | 31 / 31 / 31 | 22 / 23 / 23 | 69 / 74 / 82 |
| Half / 90% / the last returning node at work again, s |  |  |  | never / never / never |  | 12 / 12 / 13 |  |  | 27 / 27 / 27 |  | 7.0 / 14 / 17 |  |  |
| **A write: p50 / p99, ms** |  | 172 / 754 | 147 / 1,704 | 139 / 688 | 188 / 1,016 | 164 / 721 | 66 / 475 | 59 / 328 | 61 / 655 | 106 / 4,194 | 74 / 557 | 393 / 3,670 |  |
| The bare path: p50 / p99 |  | 12 / 230 | 14 / 156 | 13 / 246 | 12 / 144 | 14 / 103 | 14 / 127 | 13 / 106 | 13 / 109 | 18 / 6,730 | 14 / 178 | 15 / 188 |  |
| **The longest write wait on half / 90% / all of the loads, s** |  | 9.5 / 9.6 / 9.7 | 9.5 / 9.6 / 9.6 | 6.9 / 9.4 / 11 | 8.0 / 10 / 11 | 3.9 / 4.8 / 4.8 | 3.6 / 3.6 / 3.6 | 0.8 / 0.8 / 0.9 | 4.8 / 4.8 / 4.8 | 9.7 / 9.8 / 10 | 7.4 / 9.0 / 9.4 | 13 / 16 / 17 |  |
| **Computing,** % of the nodes' cores: Understudy / collector and compiler | 23 / 9.9 | 36 / 10 | 34 / 9.8 | 35 / 11 | 29 / 11 | 33 / 11 | 27 / 4.8 | 26 / 4.6 | 27 / 5.7 | 25 / 5.6 | 28 / 6.3 | 38 / 9.1 | 10 / 2.5 |
| **Sending** | 21 | 21 | 20 | 21 | 13 | 21 | 27 | 26 | 27 | 16 | 26 | 21 | 12 |
| **Disk:** in the kernel / idle meanwhile | 3.2 / 1.8 | 2.1 / 1.0 | 2.1 / 0.7 | 2.3 / 0.9 | 1.8 / 0.9 | 2.6 / 0.9 | 2.1 / 1.3 | 2.2 / 1.3 | 2.4 / 1.2 | 1.6 / 0.9 | 2.7 / 1.5 | 1.8 / 0.8 | 2.1 / 1.2 |
| Measuring, and all else | 3.3 | 3.2 | 3.2 | 3.2 | 2.6 | 3.2 | 3.3 | 3.1 | 3.3 | 2.7 | 3.2 | 3.2 | 5.4 |
| **Waiting:** for the host / for work | 9.1 / 29 | 7.2 / 19 | 8.2 / 21 | 7.3 / 19 | 5.4 / 37 | 9.5 / 19 | 11 / 24 | 9.4 / 27 | 9.3 / 24 | 9.8 / 39 | 9.0 / 24 | 8.5 / 17 | 9.7 / 57 |
| A node's loop, % of one core: runs / waits for a core | 53 / 20 | 63 / 27 | 60 / 27 | 62 / 27 | 46 / 18 | 60 / 28 | 60 / 25 | 57 / 24 | 58 / 25 | 45 / 19 | 59 / 26 | 69 / 26 | 17 / 9.5 |
| Its workers together | 38 / 32 | 80 / 43 | 76 / 43 | 76 / 45 | 61 / 31 | 71 / 45 | 54 / 40 | 52 / 39 | 52 / 40 | 54 / 33 | 52 / 40 | 86 / 41 | 7.9 / 7.4 |
| A load's loop | 36 / 6.3 | 75 / 14 | 80 / 17 | 75 / 15 | 69 / 11 | 74 / 14 | 62 / 19 | 59 / 17 | 62 / 19 | 66 / 19 | 68 / 19 | 122 / 18 |  |
| The mean write waits for, ms: client and network / the primary's queue / logs and backups |  | 72 / 60 / 76 | 91 / 46 / 79 | 66 / 43 / 68 | 84 / 93 / 74 | 80 / 54 / 67 | 25 / 23 / 45 | 23 / 13 / 42 | 29 / 24 / 41 | 118 / 87 / 55 | 6.2 / 33 / 77 | 452 / 174 / 72 |  |
| Reconfigurations | 32,166 | 1,392 | 898 | 1,961 | 3,591 | 6,004 | 2,292 | 931 | 2,326 | 4,630 | 8,668 | 3,131 | 0 |
| The host took, %: of the last machine / of the median one | 37 / 5.5 | 36 / 5.5 | 47 / 8.3 | 4.3 / 5.5 | 52 / 3.9 | 5.3 / 6.8 | 27 / 6.5 | 11 / 4.1 | 26 / 4.7 | 7.6 / 6.7 | 29 / 5.0 | 1.8 / 7.2 | 27 / 3.7 |
| The slowest node during the longest wait: its mean write, what its host took, partitions that it led |  | 0.9 s, 1%, 10742 | 0.9 s, 1%, 10742 | 0.4 s, 5%, 13285 | 0.4 s, 5%, 13285 | 0.4 s, 1%, 11524 | 0.8 s, 7%, 1562 | 0.2 s, 44%, 4102 | 0.5 s, 57%, 391 | 2.4 s, 53%, 8203 | 3.4 s, 50%, 10744 | 1.6 s, 49%, 1173 |  |
| **Why the last were last** | A slower machine | The rack's 8 s, which began in its last second | A node whose disk had stopped was not yet back | Not traced | Not traced | Not traced | Not traced | The fault | A slower machine | Slower machines, and then the return | Healthy nodes were given up | Slower machines, and the loads' own | Not traced |

The networks carried 7.9 GB/s, which allows 13 million writes/s.

### What stands in the way

1. **The cores.** At the full rate Understudy takes 36% of them, sending 21, the collector and compiler 10 and the hosts 7. A fifth is idle, while the loop waits for a core for 27% of its time. [Neither a second loop nor a thread for the sockets](sockets-off-the-loop.md) turned that into writes, and [no method has over 1.1%](less-on-the-loop.md). Two zones carry 1.06 to 1.22 million writes/s, so the full rate cannot outlast a zone.
2. **The collector** takes 0.4 of a core with 18,750 partitions a node, against 0.08 with 225. [Over half of its live objects](store-at-the-peak.md) are the ids of 64 clients in each partition.
3. **A fleet at its peak is never whole.** In the first run 16,000 to 20,000 partitions lacked a member before any fault. So 1,400 to 8,800 partitions still waited 8 s for a second copy in three of the eight faults, and took stand-ins. [The reserve](a-second-copy-at-hand.md) helps only a node whose log is complete, and these logs hold [under a minute of writes](catching-up-on-a-busy-log.md). Why those nodes' logs were behind was not traced.
4. **A returning zone has healthy nodes given up.** In the second run's last return, seven were judged silent for 0.2 to 0.8 s, each on the word of two peers. We take those for returning nodes that had yet to dial them, and the cause for the 15 ms that a probe then gets. Not mended.
5. **Slow machines.** Four of the 48 lost over 30% of their time in each run, and the bare path's own p99 reached seconds.
6. **It does not rest.** It made 55 to 110 reconfigurations a second with no fault.
