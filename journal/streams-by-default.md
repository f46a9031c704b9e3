# Streams by default

**The rule below is built, but off,** behind `auto_streams`, since [its gate](#the-gate) is not complete. Where this page says "default", it means that setting.

## The problem

With default settings, nine nodes with 300,000 partitions collapsed under a kill: writes waited 75 to 104 s in three runs, and the cluster had not recovered when they ended. With streams the same runs waited 0.40 to 0.46 s. The fix existed, and was off.

The limit for a zone that loses power is about 0.3 s: its silence counts after 256 ms, and the managers decide about 50,000 configurations a second. With 288 streams that adds 6 ms, and with 300,000 lone partitions 6 s.

## Which clusters get them

| Option | Verdict |
|---|---|
| Every new cluster | The usual 75 partitions a node would gain little, and would fail in larger units. |
| Above 20,000 replicas a loop, where the warning begins | It ends the collapse, but leaves a quarter of the peak unused at 7,200. |
| **Above 1,000 replicas a loop** | Chosen. Streams are ahead there already, and five replicas of 75 partitions a node are well below. Nothing between 225 and 1,002 was timed. |

| Three nodes, thousand writes/s | Alone | In 96 streams | Ratio |
|---|---|---|---|
| 1,002 partitions | 110, 117, 124 | 128, 133, 147 | 1.17, 1.14, 1.19 |
| 7,200 | 92, 97, 98 | 128, 131, 150 | 1.39, 1.35, 1.52 |

That is `checks/bench/many-partitions peak`, four clusters side by side on an idle machine of 32 cores, with the cores rotated. The p99 and the longest wait were no worse with streams, except that one longest wait was 65 ms against 48.

The rule is `ClusterPlan.usualStreams`. Every way of making a cluster already went through `Tuning.plan`. `regroup` and `leave_out` stay off: the collapse needs neither.

## How many

The plan was 75 for each loop, so that a fleet that has grown tenfold still leads seven on each. These pairs ran side by side on 10 cores each of a shared machine, with 18,750 partitions on three nodes:

| For each loop | Thousand writes/s | Ratio |
|---|---|---|
| 16 and 75 | 179 and 155; 174 and 155 | 0.86; 0.89 |
| 16 and 32 | 174 and 173 | 0.99 |
| 32 and 75, while other work took the machine | 73 and 67 | 0.91 |

With more streams an entry holds fewer writes, and each stream's objects are colder. **32 was chosen.** It costs nothing that this could show, and after tenfold growth the fullest loop leads four where the mean is 3.2. With 16 it would lead two of 1.6, and three once a peer has failed. The growth was reasoned, not run, and 32 was timed against 16 only once.

## The failure that it was for

`checks/bench/all-partitions.toml` with default settings, on an idle machine of 32 cores, with 13 million requests checked in each run. The longest waits, in ms:

| Run | The kill | Its return | The zone | Its return |
|---|---|---|---|---|
| 1 | 121 | 259 | 419 | 211 |
| 2 | 146 | 214 | 382 | 176 |
| 3 | 179 | 236 | 396 | 218 |

The build had other changes of the same day, so this is no measure of any below.

## What still followed the number of partitions

| Cost | Change | By itself |
|---|---|---|
| Whenever a stream's oldest waiting read could go on, all waiting partitions were visited, three times. | They wait in one line by age, which stops at the first that cannot go on. | 19,557 visits for 500 reads fell to under 750 (`WaitingPartitionsTest`). Not timed. |
| While a term began, each tick and commit visited every partition with a write. | None is visited until the stream has its earlier terms. Partitions that lag behind their stream are still visited each time. | 2,850 visits for 500 writes fell to under 750. Not timed. |
| The pulses of consumer groups and watchers, and each report of lag, walked every partition in use. | They go by primaries and by bit sets. | They were 83% of a loop's samples with 100,000 led partitions, and are now about 2%. [The bug](bugs/a-feed-buries-a-crowded-cluster.md) has more. |
| A feed read all partitions at once, at its start and after each fault. | 512 at a time for each node. | `watch --all --no-wait` ends in 10 s, where it timed out. |
| A partition that a restore has closed refuses the listing of its outbox, and asked again ten times a second. | A loop repeats at most 5,000 such listings a second. | A restore of 300,000 took 129 s, and had not ended after about 260 s. One of 60,000 took 49 s in place of about 100. These are single runs on an overloaded machine. [The bug](bugs/closed-partitions-starve-a-restore.md) |

For the feed's reads, three designs were built:

- **One window for the reads that can time out** (in the commit "Let a feed start on 300,000 partitions"). It mended `watch --all`, but not the probes after a fault.
- **One window for all, which is emptied after 100 ms without an answer,** so that a dead node holds no places. A slow link looks the same, and was flooded again. It was not committed.
- **A window for each node,** in which a read keeps its place for at most a second. Chosen. Reads of one key, and of events that are known to exist, take no turn.

My wrong guess was that late timers came from the pace of the new primary's search alone. With a feed and a group, the pulses had the loop before any fault, and calls failed for 40 s after the kill.

## The check

`checks/crowd` has three nodes with 300,000 partitions, 600,000 keys and 3,000 calls a second, on 8 cores of a shared machine. The longest delays around a kill and its return:

| Build | A call | A message | A timer | The feed | The group | The record |
|---|---|---|---|---|---|---|
| Before the pulses and turns, with heaps of 2 GB | 31 s, and thousands failed | | 16 s | 62 s | 55 s, with repeats | Could not be read back |
| With them, and heaps of 3 GB | 0.7 s | 0.8 s | 4.7 s | 5.6 s | Not known | Right |
| The same, while the machine was overloaded | 1.3 s | 1.9 s | 9.9 s, and **19.7 s** | 8.4 s | 6.8 s | Right |
| The last build, on the overloaded machine | 0.8 s | 9.2 s | 10.7 s | 5.3 s | **18.8 s** | Right |

The second run counted a repeated delivery as a late one, which the script no longer does. The third **missed the script's 15 s for a timer**: after the load, every process stood still for some seconds, the script too, and one node was left to lead all partitions.
The fourth **missed it for the group**, while the returned node took primaries. That was not traced. A loop reads 16 partitions of a group at a time, and a successor repeats all whose position was not yet stored. So no run at full size has met every limit.
`failed`, `watch --all`, a backup, a restore and `recover` all gave the right rows, though in separate runs.
The heap changed together with the code, so their shares are not known. A node had 1.3 GB in use.

## What stands in the way

- **A new primary must look into every partition that was ever written,** at 8,000 a second, to find its timers. [The options](resting-partitions.md#finding-the-partitions-that-have-something-to-do) are as they were. Each move by load begins that search again.
- **The collector was not improved.** With 18,750 partitions at the peak its pauses take 5 to 6 ms, against 3.5 to 4.4 with 1,002 to 7,200 on another machine. [A memtable for each shard](tuning-streams.md#what-stands-in-the-way) is still the known cure. Waking 50,000 partitions makes pauses of 60 to 200 ms with a heap of 2 GB.
- **A group that is behind everywhere** still has each partition visited for each report.
- **Larger units.** A stream that is down to one copy waits for all its partitions to be copied. Seed 841008 with `--crowded` misses P4 that way on links that lose a tenth, and its twin without streams does not. Nor does it once a stream is as small as one of its partitions was. Two more seeds miss P4 with and without streams: 842203 on such links, and 843046 with syncs of 0.8 s. All three have two replicas, and wait for a copy.

## The gate

| Asked | Seen |
|---|---|
| 20,000 seeds with these settings | **Not reached.** About 1,800 with `--crowded`, which cost 5 core-seconds each, and 9,600 on two builds, of which about two in three had fixed streams. None lost a write. [Those that failed](seeds-with-default-streams.md) are traced. |
| No more stalls than without streams | **Not shown.** No range of twins ran. |
| Every episode of the audit, twice | **Once,** on 78f90c3c9 with 2,400 partitions, and without the episodes of a service of its own. 75 were clean. `old_damage` lost writes, since [the test was wrong](changed-tests.md#the-work-on-speed-after-release-07). |
| Every feature with 300,000 partitions | Every row and event was right, but [a timer and the group were late](#the-check). |
| No write waits over 2 s in `all-partitions.toml` | **Holds.** |
| No worse than lone partitions at the peak | **Holds** on one machine. |

One story of a stalled disk with 7,200 partitions waits 667 ms in streams, against 617 alone and a limit of 640. That is not traced. To turn the rule on, change `ClusterPlan.AUTO_STREAMS`.
