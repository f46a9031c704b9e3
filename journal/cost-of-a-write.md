# The cost of a write among many users

## The problem

Release 0.6 saves about 90,000 writes/s of `many-users.toml` on three nodes of two cores. The aim was 2.5 times that. **It is missed by far**: see [the result](#the-result), [the second round](#the-second-round), and [the third](#the-third-round).
[Streams](streams.md) had taken the loop from 11 to 6.5 µs a write, which left the workers as the busier side, with 8.

## Method

Shares are of one node's samples in async-profiler, on a busy machine: three nodes of one core and 1 GB, 130,000 users, 7,200 partitions in 48 streams, at the peak. Each is one run, and the rate there swings by a fifth.
So a change is judged by the share of the code that it touches. One profile of the real scenario on a quiet machine had much the same shares.

## The roofline

The machine takes 210 ns for a load that depends on the one before, 11 ns for each of many that do not, and copies 9 GB/s.

| For one write on one node | Least µs | How it is counted |
|---|---|---|
| Sockets, log, checksums, ids and rows | 2.2 to 2.9 | A bare prototype, with one flat table of users and no merges, failover or typed service |
| Flushes and merges | 0.4 | 0.9 KB reach the files: three copies, a checksum and parity |
| The processor's misses in a store of sorted runs | 0.3 | About 25 lines, if all overlapped |
| In all | 2.9 to 3.6 | 550,000 to 690,000 writes/s on two cores |

A node takes about four times that, and took five to six. Forty misses that do not overlap would explain the difference.

## What each change gains by itself

| Change | Before | After |
|---|---|---|
| Parity is summed a word at a time. The compiler had gone byte by byte, on the loop. | 11.0% just after a preload | 0.5% |
| The room for growth is reviewed only for partitions with a queued write | 0.8% | Under 0.2% |
| **A primary keeps the rows that were read, by group** (`RowCache`). Scans and gets in calls; the upkeep and fetching of the cache are given beside them. | 8.8% | 6.2%, and 3.8% for the upkeep |
| A short scan also caches the next 3 KB. Finding the oldest of 1,000 messages. | 12.7% | 6.2% |
| **A backup joins a partition's runs**, up to 8 KB or a second (`StagedRuns`). Applying and fetching, on the worker. | 21.6% | 18.4% |
| **Stored text goes into a result without being decoded**: an overload may return `Text`. Decoding and encoding a page. | 2.9% | 1.0% |
| Changes are applied where they lie (`ChangeCursor`) | 6.3% | 5.7% |
| Allocation: those two, sections that are checked without a copy, and one buffer for results | 6.3 KB | 3.3 KB |
| That, and a young generation of 128 MB on pinned nodes too, as on any other. The collector's threads. | 5 to 6% | 1.7% |
| A `KeyState` under 2 KB keeps no instance, and what this code has written is known by fingerprint | 20% for the collector | Its median pause went from the release's 11.7 ms to 3.7 |
| The queues of messages are in `Slots` | 11% for G1's refinement | Not profiled again |

### The cached rows

A group's known rows lie side by side in the ring of the block cache, so they take no memory of their own. Each slot says whether a row may lie between it and the next. Only what was read gets in, so a cold write reads no more blocks than before.
A descent that starts at a group's end also notes that nothing lies beyond, and later appends then fall into known room. A group that outgrows 16 KB begins anew.

**The cache gains only a few percent**, where a prototype had given 1.24 times. That one had 24 partitions, one page for each user at a fixed place, and no eviction.
Here a run is too short for the colder half of the users to be listed twice, so nearly half of a page's cost is still first reads, which now also fill the cache. And each write pays for the upkeep and for a second set of misses.
It gains more once the users have been read. These are pairs of single runs of one build, with its learning switched off and on:

| % of a node | Reading in calls | Upkeep and fetching | The workers in all |
|---|---|---|---|
| 40,000 inboxes of 20 | 9.5; 4.9 | 0.1; 3.8 | 34.4; 32.4 |
| 2,000 inboxes of 1,000 | 15.8; 10.8 | 0; 3.2 | 44.1; 40.3 |

| Option | Why not |
|---|---|
| Read the whole group at its first get | A cold write would wait for several blocks in place of one. |
| Cache only the merged runs, under the memtable | Most groups are written once in a memtable's life, so nearly every read would merge again. |

### Backups

| Option | Why not |
|---|---|
| Keep a memtable's worth of raw entries, and build the table just before its flush | About 7% by the profile, but a takeover of 1,200 partitions would first need about 40 ms of applying. |
| Put off applying in `Applier` | Takeovers, copies and readers all expect a backup to have applied what is committed. |
| Join the runs of a whole stream | Every use of a partition's state would have to know. As built, any task on its track takes them along. |

The first pages were linked by references, and G1's refinement rose from 1.0 to 3.7%. They are now known by number.
The gain is less than the 7% that we had reckoned. A partition's own objects are shared by a dozen writes, but each write's group is still cold.

## The compiler's limits stay

Three clusters of `checks/bench/many-users` ran side by side on a quiet machine, with 48 streams and the first of these changes, and changed cores between three rounds.

| Options | Thousand writes/s | Longest wait at a kill, at 70,000 writes/s, ms |
|---|---|---|
| **As they are** | 105; 107; 108 | 253; 134; 126 |
| `PerMethodTrapLimit=1` | 109; 118; 124 | 275; 222; 196 |
| The JVM's own traps and inlining | 111; 117; 119 | 1,354; 333; 197 |

Traps would give a tenth more, and add half to the longest wait. Inlining gives nothing, and such a node needs 20 s more to reach its pace. A limit of 0 also turns off the intrinsics that may trap, as for decoding strings.

## What did not work

| Tried | Result |
|---|---|
| Fetching a stream's partitions on the loop before their requests | 6.0% before, and 6.1% with the fetching. Removed. |
| The same before an entry's sections | 3.8% and 4.0%. An entry has only a few, so their misses hardly overlap. Removed. |
| Fetching the slots at which a memtable's search begins | It cost the 0.7% that it saved. |
| 6 streams for 48 | The loop took a tenth less, and the rate was the same. One run. |
| A young generation of 20 MB, to stay in the processor's cache | 100,000 writes/s beside 116,000 with the parallel collector. One run. |
| 8,192 calls in flight | 129,000 writes/s in that same run, at a p99 of 134 ms. |

**A mistake.** Giving `Entries` an offset changed the format of archives, since `Records` derives a codec from a record's components. The tests of released data caught it before any release.

## Not done

- **Applying on the primary as a call runs**, worth 6 to 8%. A deposed primary would have to undo that, and no flush or copy could take it before its commit.
- **Deleting the loop's read-ahead.** With streams it costs about 1.5% and gains nothing. But lone partitions [gain 12%](many-partitions.md#the-second-attempt-flat-lists-of-parts) by it, and the memory store and every upgraded cluster have those.
- **The client and the gateway.** Their profiles are flat too. The largest parts of the client are its sockets, a fifth, and the sweep of its lanes, 6%.

## The result

Release 0.6 and a4640de5 ran side by side on a quiet machine of 32 cores, with the data on tmpfs and every answer checked, and changed cores between three rounds. The host was busy in the first.

| `many-users peak`, for 20 s | Writes/s | p99, ms | Times the release | µs a write on a node, last two rounds |
|---|---|---|---|---|
| Release 0.6 | 65,409; 96,563; 95,058 | 60; 40; 40 | | 17.9; 18.0 |
| With 48 streams | 96,165; 132,850; 144,639 | 41; 29; 26 | 1.47; 1.38; 1.52 | 13.4; 12.0 |
| Without streams, as by default | 73,650; 104,632; 101,566 | 52; 38; 39 | 1.13; 1.08; 1.07 | 15.3; 16.0 |

With streams the rate was still rising at the end of each run. That commit also reconfigured up to 959 partitions in a run with no fault, which the scenario forbids and the release did not do.

These had inboxes of 2, and four clusters at once. A feature had one round each, and 48 streams.

| | Release 0.6 | a4640de5 | Times |
|---|---|---|---|
| Longest wait at a kill, at 60,000 writes/s, ms | 592; 384; 245 | 222; 133; 105 | |
| A node's cores in those runs | 1.47; 1.58; 1.57 | 1.39; 1.51; 1.53 | |
| An event from each append, writes/s | 57,203 | 68,943 | 1.2 |
| A message from each append | 30,615 | 39,551 | 1.3 |
| The inbox as a `KeyState` | 59,925 | 99,194 | 1.7 |

So below the peak a node takes nearly as much processor time as before: its turns only get shorter.
Ten steady minutes, 40% of the peak, nodes of eight cores, TLS, the gateway, JRaft and Aeron were **not measured** against the release.

## What stands in the way

| Part | % of a node |
|---|---|
| The kernel: sockets, files and wake-ups | 14 |
| The loop: taking requests, and answering them | 11 |
| The loop: entries, acks, commits and the log | 12 |
| The loop: handing sections to workers | 6 |
| Workers: fetching partitions and groups into the processor's cache | 15 |
| Workers: applying | 9 |
| Workers: calls | 13 |
| Flushes, merges and parity | 10 |

That is the quiet machine's profile. No method takes more than 4.4% by itself, and that one is the copying of arrays. A sixth of the two cores stays idle, since a write needs all three nodes and the calls move in lumps.

A write still visits some 15 objects of its partition on a backup's worker and 25 on the primary's, twice, and a dozen on the loop. Each is cold, since 7,200 partitions and the young generation turn the last cache over within milliseconds.
Twice the rate needs both of two redesigns: one memtable and one table of ids for each stream, with a partition as a row in flat arrays; and backups that are sent runs and do not build them, which is a fifth of a node.

## The second round

Streams were on. Clusters side by side on the quiet machine differed by up to a fifth with the same build, so single runs could not judge a change. Where it was possible, a change was switched on and off within a run, and each period was compared with its two neighbours.

### What each change gains by itself

| Change | Gain | How it was measured |
|---|---|---|
| **Flushes and merges give way.** While they are in no hurry, their thread yields its core after each 64 KB, for at most 20 ms in a step of 1 MB. | **11, 11 and 14% more writes**, with errors of 1.4 to 2.1 | Three clusters, switched every 3 s |
| **A busy loop [keeps a beat](cost-of-a-turn.md)** | At 40% of the peak, about 30% of a node's time and half of a client's. Nothing at the peak. | Single runs |
| **A section joins its page without a visit to its partition.** `StagedRuns` keeps what it knows in one array, has pages of 4 KB so that every partition gets one, and lends them to the worker with no copy. | The loop's applying went from 7.4 to 5.9% of a node. A write allocates 3.3 KB, where the same method gave 3.6 before. | Both builds at once on the same busy cores |
| A flush reads a small memtable in order before it walks it | Its waits for items, 0.5% of a node, left the profile. | One profile each, on a busy machine |

The first was a surprise, since flushes and merges are only 8% of the work. But a step kept the loop or a worker off its core for 3 to 4 ms, and every write needs all three nodes, so one node's step idled the others.
Niceness 10 for that thread gave 10% too. But Java 17 cannot set it, a process without privileges cannot take it back when the store falls behind, and a yield can simply be left out. A period of 3 s can put some merging off into the next, so the lasting gain may be less. It was measured on Linux 7.3 only, and what a yield does differs among kernels.

### Beside the release

[The earlier figures](rates-before-0.7.md#many-users) has the table. **The peak is 1.44 and 1.46 times the release's, which is no more than the first round's 1.38 to 1.52.** So the gain from giving way does not show from end to end.
The runs were shorter, other changes have added work to each call, and clusters differ by more than that gain. Which of those explains it was not found. The cores are busier, at 1.80 of two where they were at 1.6 to 1.7.

- JRaft took 44,697 writes/s at a p99 of 2 s, in a round in which the release took 88,902. Our own figure of that round was lost to a fault in the script. The other two are 2.9 and 3.7 times JRaft's, where the aim is 4. JRaft was not run at a p99 of 20 ms.
- Aeron Cluster took 1,226,096 appends/s at a p99 of 7.6 ms. It keeps them in memory, with no partitions, reads or request ids.
- Eight cores took 638,240 writes/s with inboxes of 2. That is about four times what two did in other rounds, where the aim is 3.6.
- The runs with events and `KeyState` were cut off by a time limit, and have no figure. Ten minutes at twice the release's peak were not run, since that is beyond our peak.
- With streams, one run at the peak refused 4,398 attempts as overloaded, and the shorter runs reconfigured 6 to 339 partitions with no fault. The release did neither. Neither was traced.
- On a real fleet the one loop is still the limit: it ran for 71% of its time and waited for a core for 26%, while 18% of the cores idled. Nothing here mends that. Moving the sockets to a thread of their own was not tried.

### What did not work

| Tried | Result |
|---|---|
| A loop for each core | 110,000 writes/s beside 133,000 with one, in the same round. It fills the idle time with shorter turns. Runs of other rounds, at 154,000 and 160,000, had misled us. |
| One worker in place of two | 140,000 beside 139,000 |
| Workers at niceness 6, on top of the merges' | 8% where the merges' alone gave 10 |
| The loop pinned to one core, and the workers to the other | 1.4%, with an error of 1.7 |
| A flush gives way until a quarter of its room is frozen | 1.8%, with an error of 1.5, on nodes of one core. Removed. |
| A backup reads its whole small memtable before it applies a page | No share changed. The searches that cost are in busy keys' large groups. Removed. |
| The JVM's own inlining | After 35 s its compiler still took two thirds of a core. |

### The compiler's limits stay again

With the JVM's own traps the loop and workers take 9.0 µs a write in place of 10.3. These are three rounds at 70,000 writes/s, with the longest wait in ms:

| Options | At a kill | At a power loss 24 s after that node's return |
|---|---|---|
| **As they are** | 111; 178; 166 | 589; 409; 643 |
| The JVM's own thresholds | 151; 173; 138 | 2,195; 548; 553 |
| The JVM's own traps | 163; 192; 243 | 880; 716; 536 |

Traps lengthened five of the six. In two earlier runs they had not, with 82 and 113 ms. Those clusters were reconfiguring a hundred partitions a second with no fault, which probably kept a failover's branches in the compiled code.

### The roofline, and what stands in the way

This is a profile of the quiet machine at 126,000 writes/s, before merges gave way. Each figure is a node's time for one of the cluster's writes, a third of which it leads.

| Part | µs | The least, by [the roofline](#the-roofline) |
|---|---|---|
| The loop: requests, results, entries and commits of its own partitions | 2.3 | |
| The loop: a backup's entries | 0.7 | |
| The loop's other work, sockets and the log | 2.5 | |
| Workers: calls | 1.8 | |
| Workers: applying | 1.4 | |
| All of those | 8.7 | 2.2 to 2.9 |
| Workers: fetching into the processor's cache | 2.1 | 0.3 |
| Flushes, merges and their files | 1.4 | 0.4 |
| The compiler, the collector and the rest | 1.3 | |
| In all | 13.5 | 2.9 to 3.6 |

2.5 times the release needs about 8 µs. No redesign that we could find gives that without a longer failover:

| Redesign | Worth, by that profile | Why it was not built |
|---|---|---|
| Backups that only log, and are sent runs | A fifth | A takeover would first replay up to 2 s of writes, which takes about 0.2 s. |
| Backups that build a memtable just before its flush | 4%, now that a page has a dozen writes | It would triple what a takeover must apply. |
| The primary applies as a call runs | 6% | A deposed primary would have to drop its memtables and replay its log. |
| The primary applies with the partition's next call | 2% | Too small to measure here. |
| Under 1 KB allocated | 3%: the collector takes 1 to 2% | The rows and results that a service's methods are given and return are a quarter of the 3.3 KB by themselves. |
| Deleting the workers' prefetching | Not tried | It takes 15%, but those are misses that would otherwise not overlap. The loop's own is gone. |

## The third round

Streams were off, as by default. The question came from [a real fleet](where-the-time-goes.md#a-slice-with-two-builds), whose workers took a tenth more than release 0.6's with millions of small inboxes.
**A write there now costs what it costs the release, and no less. `many-users.toml` gained nothing that we could measure.** That fleet's long waits were the controller's.

### Millions of small inboxes

These are 1 to 1.2 million inboxes of 7 messages with Zipf 0.7, in 225 partitions on three nodes of two cores. A heap of 768 MB gives caches of a third of the data, and the page cache has all of it.
Shares are of a node's samples, with two clusters at once on the same busy cores. Each is from one profile, and the same build differed by up to half a point.

| % of a node | Release 0.6 | Before | After |
|---|---|---|---|
| Calls | 21.9; 21.4 | 22.6; 21.0 | 19.3; 18.8 |
| Of that, searching the runs' directories | 8.5; 8.5 | 8.4; 8.0 | 6.5; 6.0 |
| Applying | 9.8; 9.9 | 10.9; 11.5 | 11.6; 12.2 |
| Fetching into the processor's cache | 7.2; 6.8 | 7.6; 8.4 | 8.6; 8.7 |
| The workers in all | 42.2; 41.8 | 44.5; 44.4 | 43.2; 43.2 |

So the row cache's upkeep was the difference, and it saved no search. Nothing was compressed or parked, and flushes and merges took the same share in both builds.

| Change | Gain by itself |
|---|---|
| The cache has a slot for each 128 bytes, where it had one for 512. A group's few known rows had taken the slots of directory blocks. | Searches from 8.0 to 6.5%. The slots take up to 6% of the cache's size, on the heap. |
| A scan asks each pending write for its group before it layers them all. A few dozen writes together set nearly all of the 64 bits. | Layering took 1.0%, and left the profile. |
| A flush reads memtables of up to 4 MB in order first, and not only those of 256 KB | From 7.4 to 6.8%, which is within the noise |
| The estimate of dead rows takes a hundredth of a thread while there is space, and not a tenth. With 7,200 partitions. | From 0.8 to 0.1%, and up to a tenth of what a node allocates |
| The loop reads a primary's sync times and a shard's health ahead. With 7,200 partitions. | [Sync times](slow-calls.md#the-times) took 1.3% and the question for a stop 1.2. Most of both moved into the read-ahead. |

Both builds then ran side by side on a machine of their own, with every answer checked. Its host was busy: the 32 cores waited 314 to 813 s in all in a round of two minutes.

| Three rounds | Release 0.6 | After |
|---|---|---|
| The peak, writes/s | 73,000; 111,098; 95,150 | 77,055; 119,014; 98,090 |
| A node's µs for a write then | 16.8; 13.7; 13.8 | 16.5; 14.1; 14.5 |
| The same at 60,000 writes/s | 19.9; 22.5; 19.5 | 19.8; 19.2; 18.5 |
| The longest wait at that rate, ms | 85; 31; 52 | 115; 32; 66 |

At its second peak this build refused 7,834 attempts as overloaded, and the release none. That was not traced.

### Many users

Four clusters ran side by side for six rounds, with inboxes of 10, for 15 s after 20 s. The rate with all of the changes above was 0.94 to 1.06 times that without, and **1.01 in the mean**.

| Also tried | Result |
|---|---|
| G1 leaves more cards for its pause (`G1RSetUpdatingPauseTimePercent=30`) | Its refinement, 2.6% of a node, nearly goes. The rate was 1.00 times, and 1.7 times as many pauses took over 10 ms. |
| That, and a young generation of 256 MB | 1.01 times, and the median pause went from 6 to 9 ms. |
| The JVM's own inlining, once more | No less for a write, in four periods on the same cores |
| The loop pinned to one core and the other threads to the other; or those in `SCHED_BATCH` | 9% and 5%, in eight periods each that ranged from 99,000 to 169,000 writes/s. Java 17 has no call for either. |
| No row cache | The same rate with 400,000 inboxes: 1.05, 1.00 and 0.97 times. With 3,000 inboxes of 1,000 it was 0.96, 0.97 and 1.06 times, and in one round the workers took 8% more. With millions they took 4% less. It stays. |

**A wrong guess:** that the slots explained the fleet's tenth. They were a point and a half of a node.
**A wrong measure:** `write-cost` summed a node's threads, and so lost a worker's time whenever a slow call had had that thread replaced. It now asks the process. Earlier figures of a write's cost on busy machines may be too low, for every build.

### Nodes of one core reach their pace later

Six nodes of one core, with 120,000 inboxes in 450 partitions and 4,200 calls in flight, had peaked 15 to 25% under the release after 22 s. We ran that for 45 s, with three clusters side by side on a quiet machine. Only the first round's host was a little busy.

| Four rounds, in thousands of writes/s | Release 0.6 | This build | Times |
|---|---|---|---|
| From 35 to 45 s | 126; 169; 163; 160 | 113; 171; 139; 147 | 0.90; 1.01; 0.85; 0.92 |
| The last 5 s of those | 129; 164; 160; 163 | 121; 166; 152; 161 | 0.94; 1.01; 0.95; 0.99 |

Both builds climb for 20 s, fall by a quarter or more, and climb again, and this one climbs more slowly. We take the fall for the first flushes, after which calls run code that is not yet compiled, and the slower climb for more such code on a core that the compiler shares. **That is not proven, and not mended.** The compiler still took 6 to 14% of the core in both, and no run was long enough to show the steady rate.
The third cluster tried one switch in each round. It took 0.96 times this build's rate without the beat, 0.91 if merges did not give way, 0.98 with a young generation of 64 MB, and 1.06 without the row cache. Each is within the noise.

### What stands in the way

With lone partitions the loop is the busier side, at 48% of a node against the workers' 33. A quarter of its time is reading cold partitions ahead, and no step of the rest takes a tenth. Even the loop idles for a sixth of the time, since [calls move in lumps](idle-at-the-peak.md).
2% of the samples are outside optimized code. Allocation is flat too: its largest source, a call's result, is 7.5% of it.

With a message from each append, G1's refinement takes 11% of a node. Part of that may come from the check, which follows every log. An event adds a second group to each write, which nothing reads ahead. Neither was changed.
Nor were [the cold page and compression](cold-keys.md#what-stands-in-the-way). Compressing chat once takes about half of its 9.4%, by [its price](large-nodes.md), and a quicker method does not halve it.
