# What a write costs the workers and the disk store

## The problem

The aim was twice the 105,000 to 116,000 writes/s of `many-users.toml`, and 1.3 times its rate with 225 partitions. **The store's part in that is 2 to 10%, so both are missed by far.**
A review also suspected that three speed-ups of [the last round](cost-of-a-write.md) cost a real fleet more than they saved. One did.

## Method

`checks/bench/stores/share` runs one node's share of the inbox mix in the store alone: the calls of a third of the partitions, and the writes of all. It checks no answer. Two or three builds ran at once on the same four or five cores of a busy machine, for 15 to 25 s.
Each figure is one such run. The bench's own loop does the same work in both, and differed by up to 5%, so smaller gains are leads. Its shares matched those of a real cluster within two points.

| Shape | |
|---|---|
| Small inboxes | A million of 7 messages, Zipf 0.7, 225 partitions, and a cache of a third of the data, like the fleet |
| Colder | Two million, and two thirds of that cache |
| Many users | 400,000 of 20, with 7,200 partitions in 225 shards |
| Long inboxes | 3,000 of 1,000 |
| Mostly reads | 400,000 of 20, where 95 calls of 100 read |
| A backlog | Small inboxes whose commits take 300 ms |

Two nodes of a fleet of 18 were also profiled, at 60% of its peak and at the peak.

## The roofline

| % of a node, before these changes | Three nodes, small inboxes: 8.8 µs a write | The fleet at its peak | The least, µs |
|---|---|---|---|
| Running calls, with their reads | 20 | 25 | 0.5 |
| Applying | 10 | 11 | 0.2 |
| Fetching into the processor's cache | 10 | 11 | 0.3 |
| Flushes | 7 | 6 | 0.15 |
| Merges | 9 | 3 | 0.25 |
| Of all those, the row cache | 9 | 9 | |

The least is an estimate, counted as [before](cost-of-a-write.md#the-roofline): three copies and a checksum for each byte that is written, and 25 misses that overlap. A cold call also needs two misses that cannot, for a block's slot and for the block, at 210 ns each. That makes 1.4 µs, where the store takes 4.9.

## The suspects

| Suspect | What the experiment showed | Verdict |
|---|---|---|
| The row cache costs more than it saves | Without it the workers took 3 and 5% less with small inboxes, 11% less when colder, and the same with many users or long inboxes. With mostly reads they took **23% more**. | True of loads that write. It is now used only where it pays. |
| Merges starve | A busy loop took half of one node's cores, at the peak. Its shards had 4.5 to 6.2 tiers where another node's had 2.8 to 3.6. No write waited for a flush or merge. If merges never gave way, it had 3.2 to 3.9, but the cluster carried 91,000 writes/s against 126,000. Those were two runs on a busy machine. | True, and harmless: the workers took 1.31 times the loop's time, against 1.33. Lazier merges also write less. Unchanged. |
| A lost core passes for a slow disk | With all data in memory, that node parked up to 76 calls a second, of about 40,000. The other parked none. On the fleet, 4 to 5% of the logged calls of over a second had been parked. Nearly all were on two machines, whose disks were really being read. | True, and rare. Unchanged. |
| zstd | 0.2 to 0.3% of a fleet's node, whose random letters do not shrink. Real text was not tried. | Unchanged |
| Clock readings | 0.6 to 0.7%, for all threads | Unchanged |
| The filter while a member is away | Not measured | |

## What each change gains by itself

| Change | Gain |
|---|---|
| **A read layers only its own group's pending writes** (9bd2a2b93) | 8% of the workers in a backlog, and a quarter of the collector. |
| **Rows are cached only while calls read over four for each that they change** (`ReadLead`, 3883c6757) | 5% of the workers with small inboxes, and 1.5% with many users. By the runs without the cache, 11% when colder. With mostly reads they took 6% more in one run, probably since the preload had left nothing cached. |
| **`-XX:-OmitStackTraceInFastThrow`** (66f722c08) | 3 and 4% of the workers, and 2 and 3% of the bench's loop |
| A flush fetches each 32 groups before it walks them, and no longer the whole memtable. A block's offsets are written in one copy. | About a seventh of a flush |
| A search of a memtable tries the first slot first. A flush has one cursor for all groups. | Too small to measure |

### Pending writes

Only the fleet's profile showed this: finding rows among uncommitted writes took 11% of the workers at the peak, and next to nothing at 60% of it. A partition then has hundreds of them. One scan of a group that any of them may have changed put them all into the layer, and every later read went through that.
So **calls grew dearer just when a node was behind**, and no benchmark with a short queue could see it.

Now such a scan gets a layer of only the writes that match, until that has cost as much as layering all. The writes' bits lie side by side, and a group has four of them in place of two.

**A mistake, before it was pushed.** The first form laid that small layer over the lasting one. A visitor's own read could then fill the lasting one under the scan's cursor, and a row came twice. `RealThreadsTest` found it. A group that is in the lasting layer now takes the old way (`UncommittedRowsTest`).

### The row cache

Taking it out would have deleted 650 lines (5e5295dc8), and we meant to until we tried mostly reads. By count, the small inboxes read 1.2 rows for each that they change, and the two shapes that broke even 2.5.
The rule is for each worker, since one of 18,750 partitions sees too few calls to judge. It starts with the cache on, so short runs of the emulator still use it, and seldom reach the switch. `RowCacheUseTest` does.

### The compiler

Nodes [allow no traps](compiled-code-in-a-failover.md), so that a failover throws no compiled code away. Traps would still save 13% of the workers and 16% of flushes and merges. But with none allowed, the JVM also takes every check of an index, a cast or null for one that often fails, and compiles a path to a preallocated exception for it.
The option sends a failed check to the interpreter again, and prunes no branch. Such an exception then costs 12 µs, and has its message and stack, which it had lost.

## What did not work

| Tried | Result |
|---|---|
| A Bloom filter of all groups for each young run, in the cache's ring (a39767033) | 2% of the workers at four tiers, less the cost of making it. Its own lookups miss as often as the blocks that it spares. |
| Searching all runs' directories a level at a time, so that their misses overlap; and no note for a get (5e5295dc8) | Nothing, with either mix |
| Groups of up to 600 bytes stay in an upper run's directory | 7 to 15% of flushes and merges, and nothing for reads. Not kept: that directory would be 2.5 times as large, which cold gets would pay for. |

**A wrong guess:** that a block's lookup is slow because each waits for the last. Overlapping them moved the time, and saved none.

## The result

Four clusters of three nodes with two cores ran side by side on a machine of 32 cores, with and without all of these changes, in turn. Runs were of 15 s after 22 to 25 s, with short preloads. The script cut off the checker's verdict.
**The host grew quieter throughout,** and the build with the changes always ran second: its cores waited 156, 16 and 8 s in the runs without, and 81, 6 and 1 s in those with.

| | Without | With |
|---|---|---|
| `many-users peak`, in 96 streams: thousands of writes/s | 104; 131; 133 | 127; 134; 140 |
| A node's µs for a write | 16.1; 13.8; 13.5 | 14.1; 13.2; 12.8 |
| `many-users few` | 113; 145; 150 | 140; 155; 164 |
| µs | 14.0; 12.1; 11.8 | 12.0; 11.2; 10.2 |
| `small-inboxes.toml`, with 700,000 users | 116; 140; 147 | 134; 149; 160 |
| µs | 13.8; 12.3; 11.7 | 12.4; 11.7; 10.8 |
| `many-users kill 70000`: the longest wait, ms | 293; 183; 205 | 241; 227; 181 |

The first run with the changes refused 5,026 attempts as overloaded at its peak. That was not traced.

## What stands in the way

- **No step is large.** The largest line of a worker's profile is the two misses of a block's lookup, at 5% of a node. The loop and the workers now take about as much as each other, so even half of the store's time is only a quarter of a node.
- **Compiling without traps** costs about a tenth, and stays for the sake of the longest wait.
- **With 18,750 partitions and 64 clients, 1.2 of about 2 million live objects are clients' records of request ids.** Shenandoah took 0.29 of a core at 122,000 writes/s, two thirds of it for marking, and fetching took a third of the workers. One array for all of a partition's clients should halve the first. It was not built, since every promise about retries rests on that table.
  A cycle starts when the heap is half full, so they also come the sooner the more is alive. That threshold is what tells garbage from a call that hoards memory, and stays.
- **One memtable for a shard** would spare six cold objects a write. A call that runs aside reads its partition's memtable while the worker changes the others', so it needs a design of its own.
