# Streams of partitions

This is the design. [Where it stands](#where-it-stands) says what was built, behind the setting `streams`. Figures are measured unless they say "about" or "estimated".

## The problem

A partition is the unit of order, membership, storage, execution and routing at once, so a node's work follows its number of partitions.
On release 0.6, `many-users.toml` takes 87,000 to 106,000 writes/s with 7,200 partitions and 133,000 to 136,000 with 24. Of the difference, 6.8 µs a write are the loop's and 2.2 the workers'.
Two faults among nine nodes make 66,000 reconfigurations. With 300,000 partitions on nine nodes, writes waited 66 to 101 s. [Two attempts](many-partitions.md) to hide that cost reached its floor.

The aims: 0.92 of the rate of 24 partitions with 7,200, and 0.8 with 100,000. With 300,000, a kill costs 0.2 s and a zone 0.5 s. A cluster grows from 3 nodes to 24 in place, and one of release 0.6 gathers its partitions with no copy.

### Why 300,000 partitions collapsed

A smaller shape shows it: three nodes of one core and 2 GB, 100,000 partitions, 330,000 users and 10,000 calls/s, with one node killed for 8 s. Other work kept the machine's load at 60 to 130, so these single runs are leads.

| Build | The preload | p99 before the kill | Longest wait at the kill | Longest of all | Configurations |
|---|---|---|---|---|---|
| Release 0.6 | 58 s | 4 to 12 s, and growing | It never caught up | Over 78 s; stopped before its check | |
| Without the unused buffer | 14 s | 50 to 210 ms | 7.3 s | 15.4 s | 210,706 |
| That, with 48 streams, twice | 11 s; 16 s | About 20 ms | 239 ms; 244 ms | 4.7 s; 5.4 s | 414 |

There were two causes:

1. **A buffer, which had nothing to do with faults.** `BatchWriter` made room for two manifests in every batch, also in those that had none. With 100,000 partitions that is more than it keeps, so each sync allocated it anew.
   A profile put 12.7 GB of allocations in 20 s there. The collector could not mark as fast, and ran in full every 3 s, for 0.6 s or more: a third of a node's time, with a live heap of only 600 MB. That is mended, and no full collection came since.
2. **A configuration for each partition.** The kill took 66,000 decisions, and the last came after 7 s. The return was as dear, and the managers then gave the busy node up a second time. With streams it takes 48, within 140 ms.

I had expected only the second. **With streams a wait of about 5 s remains,** 15 to 25 s after the node's return, when a node falls silent and is given up. It came in both runs, and is not traced.
In a profile of the second, the nodes' own threads had about half of their cores, and the returned node was flushing. So it may be the machine's other work, or the flush of tens of thousands of memtables. Run it on a quiet machine first.

**It was the machine.** On a quiet one, nine nodes with 300,000 partitions in 144 streams had no such wait. In `all-partitions.toml` the kill cost 206 to 272 ms and the zone 530 to 634, where the same build without streams collapsed for 31 and 36 s.

## The design in short

1. The replicated object is a **stream**: a fixed set of partitions with one configuration, term, log, ack and commit point. `Replica`, `Primary`, `Backup`, `Takeover` and the eight rules govern it as they are.
2. A stream's entry holds **sections**. Each is a run of one partition's entries, in today's bytes and with the partition's own index. It is made after the writes have run.
3. **A stream's partitions never change.** In a **regrouping**, some streams with the same members end and others begin. That one operation divides, merges, moves and upgrades.
4. A stream whose number is below the count of partitions is that partition alone, and its log holds plain entries. So released data needs no conversion.
5. Nothing is done for a partition until a call or a section names it.

## What is replicated

| Option | For | Against |
|---|---|---|
| Only batch the configurations further | No new format | Acks, commits and logs stay for each partition. Cohorts do this already. |
| Make partitions mere ranges of a hash inside one state machine | The steady state is today's code with 24 partitions | One slow call holds up the stream. Ids, stamps and feeds would have to be merged, and [have no common order](more-partitions.md). |
| Keep a log for each partition, and replicate only a list of their ends | Archives and copies are untouched | It is a second protocol under the first. Each write still visits its partition's log three times, and manifests and trimming still walk all. |
| **Sections in the stream's log** | One visit to a partition on a backup's loop, to hand its run to the worker | Readers must pick sections out, and a stream's state has many positions |

## Moving partitions

| Option | Why not |
|---|---|
| A seal in the old stream's log, and an adoption in the new one's | A stream's partitions then depend on the position. A member that replays an adoption may lack that partition, a copy may race a move, and `recover` may go back across one. Each is a state with holes. |
| End the streams, but only once every member has stored its rows | Writes would wait for a flush and three syncs of the slowest disk, or the move would need a time limit. The old log must stay for archives anyway. |
| Ranges only, with a stream named by its first partition | It is the smallest, but a released cluster that has been rebalanced has its copysets' partitions scattered, and could not gather them without copies. |
| **End the streams at their commit points, and keep their logs until the rows have caught up** | Chosen. It needs no entry and no flush, and writes wait as long as for a planned handover. |

The managers first give all parents one primary, by handovers. They ask only of streams that are whole: no learner, former or filling member, and all members sure. Then:

1. The primary stops committing, as for a handover, and sends one proposal with each parent's version and commit point, its *end*.
2. The managers compare and set all versions. One decision ends the parents and begins the children, with the same members and `released` set. If they refuse, each parent gets a new term.
3. A node that hears of any child stores the whole decision in one batch of its log. It cuts each parent's log at the end, and goes on applying it.
4. A child's log starts at 0. Its state is busy until the parents are applied. A parent's log goes once its rows are stored and no reader holds it.

Children inherit `forcedAt`, the gaps and the openings. A write beyond the end was never applied anywhere, so its caller hears `UNCERTAIN` and sends it again.

### The model

`checks/model/run streams` has these steps, and `StreamRules.Rule` lists the eighteen rules. Each is taken out in turn, and the search then fails. Beyond the steps above:

| When | Rule |
|---|---|
| Any time | A node refuses a version below one that it has heard of for *any of the partitions*. A fence by stream goes with the parent's log, and a deposed primary then revives the parent. |
| A node comes back from an image | It has a child's state only if its own state and log lead exactly to each parent's end. Otherwise it takes a copy. |
| The managers come back from images | They regroup nothing until they have heard *every* node. So a forgotten stream's number is not given out again. |
| A rebuild | A partition goes to the highest version that lists it. A stream goes on only if that gives it all of its partitions, and what is left over gets a new stream that waits for `recover`. A log that has ended claims nothing. |
| `recover` | It never changes who owns what. If the host's log does not go on from its state, a new stream with the same partitions begins from whatever the host holds of each, also under earlier streams. |

Three of my guesses were wrong:

- That a state which *reaches* the base is good. After `recover` has begun a stream from an empty disk, an image brings back rows beyond the base.
- That the youngest stream should win a rebuild. A node that was written off returns with a child, while the parent has been recovered and has gone on.
- That a parent's log could be applied to its last entry when it ends without a known end. Only what the node knows to be committed may be.

| Search | States | Result |
|---|---|---|
| `decisions=2 faults=1` | 29 M | Holds |
| `decisions=1 faults=2` | 28 M | Holds |
| `decisions=3 faults=0` | 8 M | Holds |
| `partitions=3 streams=2 decisions=1 faults=1` | 10 M | Holds |
| `members=1 decisions=2 faults=2` | 141 M | Holds |
| `plan=regroup,rebuild,recover,rebuild` | 55 M | Holds |

It has two nodes and one write, and takes a takeover and a change of members as one step each. It leaves out leases, and two streams with one number. That can still come of a rebuild that wrote a node off:
a node that is sent a number which it stores with another `born` keeps its copy and raises the alarm of rule 7, and a rebuild ignores the older of the two.

## Formats

All of these wait for feature level 3.

```
entry     term:8 index:var wall-ms:8 0 parts=32 length:var section...
section   partition:var term-before:var length:var entry...
Config    ... forcedAt, partitions, born:var, regrouping?
partitions  count:var (gap:var length:var)...          runs of numbers, ascending
regrouping  (parent:var end-term:var end-index:var)... (child:var partitions)...
```

- **An entry** is what a stream has run in one turn, up to 32 KB. `term-before` is the term of the partition's previous entry, as a difference, so it is one byte but for the first in a term.
  Applying checks that index and term follow the partition's state. A backup checks the inner entries as it does a run's today.
- **The log** does not change. A stream's number stands where a partition's does, with its shape, commit point and note. A manifest has dozens of shapes where it had thousands.
- **`Config`** gains three last fields, all empty for a lone partition. `born` is the version at which the stream began. The regrouping stays until the first proposal raises the floor, since every member has stored it by then.
  `StoredConfig` gets format 3, which is written only for numbers of streams.
- **Numbers** of streams count up from the number of partitions, and are never used again. Peers' messages, reports and proposals keep their formats, with a stream's number in the partition's place.
- **Routes** stay as pages of two bytes for each partition, which the managers fill from the streams. Versions rise across regroupings, so released clients go on.
  A new client asks for a new kind of `Located` that lists the stream's partitions, and so learns of a failover once for each stream. Requests go on naming partitions.
- **The store's list** gets a row for each stream: its partitions, its parents while they are being applied, and the two positions below.

## A stream's state

Partitions are flushed at different times, so a stream's stored state has a *low* position, through which all are stored, and a *high* one, beyond which none is.
The low one is what `Applier` and the log's trimming know as the state's. A replay skips the sections that a partition has. Wherever the protocol asks whether a state holds anything *beyond* an index, it must ask the high one.
A state whose log does not hold the high position is *torn*, and is shelved until a copy replaces it. `recover` can go on from it: what its partitions have beyond the log then stays, and the other members find that their sections do not fit, and copy those partitions.
I first meant a torn state to count again once the commit point had passed the high position. But every question of the protocol would then have had a third answer, to spare a learner one copy after a power loss.

| Option | Why not |
|---|---|
| Store all of a stream's partitions at one exact position | One parked or damaged partition would keep all others' memtables on the heap. |
| A table of all partitions' positions, stored beside the rows | It only tells that a state is missing, which one list with a checksum tells already. |

`StreamEngine` wraps the engine, and offers a stream as one `LiveState`. So `PartitionHandle` shelves, recovers and copies it with no change.
A **copy** is exact: one turn of the loop asks every partition for its export, and the blocks follow one another in one transfer, with a head for the stream in front. Empty partitions are left out.
One replacement of the store's list installs all. The memory store has no such list, so streams need the disk store. If the emulator's largest fleets do not fit on that, the memory store can keep a stream's export as one checkpoint.

## What a partition keeps

| | How |
|---|---|
| Its dense index | `Writes` numbers a write before it runs, as today. Only the stream's index is given afterwards. |
| Its term | An entry has the stream's term. Terms are versions of the managers, so they rise across regroupings, and so do stamps. Seeds are unchanged. |
| Its opening | It is logged with the partition's first write of a term, and brings the window of ids. Only the first term after a `recover` opens every partition, so that `forcedAt` still tells readers of a fork. |
| Snapshots, backups, archives | They stay states and entries of single partitions. |
| Following its log | See [Following streams](following-streams.md). |
| Timers, messages, consumers | A new primary visits partitions in the background, paced by `DueTurns`, and only if the service has such work. The store's row for a partition can later say when it is next due. |

A chain of pointers from each section to the partition's previous one would keep today's questions. But it reads the log backwards, one section at a time, and 100,000 partitions would still be followed one by one.

## One partition holds up no other

| Trouble | What happens |
|---|---|
| A slow call or a cold read | It parks its partition's track, as today. The stream never hears of a write before it has run. Sections wait on the track, and the stream's applying goes on. |
| A hot key | `Admission.Allowance` and the 200 ms of its own queue stay with the partition. A stream that it makes heavy is divided until the partition is alone. |
| A state that has stopped, or is damaged | The partition *falls behind*: its sections are passed over, and the stream's low position stays where it was. One pass reads them back for all such partitions. The member acks `LOG_ONLY`, and copies that one partition from any peer. It installs the copy once its own commit point has passed the source's position. |
| The same on the primary | It hands the stream to a whole member. If there is none, only that partition refuses calls. |
| Damage on every member | The partition is divided out, so that the rest can be trimmed and copied. Today's rules then apply to it. |
| A saturated worker | The stream waits. That already holds back all writes of the node. |

Keeping a behind partition's sections in memory would spare that pass. But a hot partition of 2 GB logs about 100 MB while it is copied. They are kept only during each read, or the pass might never reach the end of a busy log.

## Sizes

A loop leads about 16 streams, and so is a member of about 48. A new cluster gets that many from `Layout`, each a range of partitions, and at least one for each member of each copyset.
A cluster with no more partitions than that has no streams.

A stream's *share* is the larger of its parts of the cluster's load and of its bytes, times 16 times the number of loops. The managers divide one above 2, by the load or the bytes that its primary reports.
They merge those with the same members whose sum is under 1. The gap between the two keeps them from going back and forth. The same rule gathers released partitions, whose shares are tiny, and divides when nodes are added.
Balancing then moves whole streams as it moves partitions today, in slices of about 6% of a loop's load. A node's failure changes about 48 configurations for each loop.

A stand-in is whole when a 48th of a loop's data has come. At 30 TB and eight loops that is 80 GB, or about 200 s at 400 MB/s, where a partition took 5 s.
If two of three members die, the third must send the same bytes either way, so the last partition is whole no later. But none is whole within the 8 s after which writes go on with one copy. That is the price. A cap in bytes would bring back the thousands of streams.

## An idle partition

On the loop it is 16 bytes in its stream's arrays: index and term. `LedPartition`, its `SystemWork`, its track and its machine are made at the first call, and dropped when it has no memtable, no ids and nothing open.
A new term drops those of the old one, and makes none. No tick, report, manifest or trimming visits it. Reports give sizes and loads for streams, and the eight busiest partitions.

Still for each partition, and to be bounded for each node: the reserve of `Admission`, the cache of `KeyState`, request ids, the backlog for each target of messages, the marks for each pair of partitions, and a feed's cursor.

## The store

This was the design. [Pieces and shards](pieces.md) has what was built, which is simpler, and its figures.

| Option | For | Against |
|---|---|---|
| A memtable and runs for each partition, as today | No change. A partition of 2 GB is a good unit to merge and ship. | With 100,000 small ones a run holds a write or two, and each has a root, all request ids, an object and a row in a list that is rewritten whole. |
| One memtable and one list of runs for each stream | The fewest runs, and an exact position | A call that is set aside reads the memtable from another thread. Every regrouping touches the store. A merge may be 80 GB. |
| One tree for each worker | No tie to streams at all | A copy or a deletion must rewrite files, so none is shipped whole. |
| **A memtable for each busy partition, and runs for each *shard*** | Small partitions share runs, and large ones keep theirs | Two kinds of run to read |

A **shard** is up to 256 partitions of one stream that share a list of runs. It is divided above 256 MB, down to one partition. Released data is shards of one partition.

- **Keys.** A shared run puts the partition's number in front of each group's key. Request ids become a row, which is written only when they have changed. The newest run ends with the positions of all the shard's partitions.
- **Regrouping** relabels shards, and rewrites nothing. If it cuts through one, both halves list the same runs until their next merges. Files are counted by their holders already.
- **Key ranges.** The lowest run is a row of *pieces* of up to 256 MB, each with its key range, its own file and its own tally of dead bytes. A merge rewrites one piece with what lies on it. So merges are bounded, and the deadline for erasing rewrites only pieces with dead rows.
- **Whole files.** A copy ships the pieces as they are, and the upper runs and memtables as rows. So a piece's checksums must cover an id that is in the file, and not the file's number on this node.
  A receiver names the pieces that it has, and the positions of its partitions, and is sent neither again.
- **Compression** is for each block of a piece, with a byte that names the method. Upper runs are soon rewritten, and stay plain.
- **The list** has a row for each shard. It becomes a full list and appended changes only if 30 TB, which is about 15,000 pieces for each loop, shows the need.

Streams come first, on shards of one partition. Shards then come behind a setting of their own, so that both are measured with 7,200 and 100,000 partitions.
I expect streams alone to give about 0.8 with 7,200, since they win back only the loop's part, and to miss the aim with 100,000.

## Build order

The switch is the count `streams` in `ClusterPlan`, which is 0. Each step lands with it off. A to D can go side by side, since each has its own files, and they meet at the first test with the switch on.

| | Files | Work |
|---|---|---|
| **0. Formats** | `core/protocol` | `PartitionSet`, `Sections`, the part of `Entry`, the fields of `Config`, `StoredConfig`, `ConfigList` and `ClusterPlan`. It comes first, and is small. |
| **A. Managers** | `server/manager`, then `client` | `ClusterState` keeps configurations by stream, with `streamOf(partition)` and `streams()`, which replace the 30 loops and checks that use `plan().partitions()`. `FirstLayout` lays out streams and deals ranges. `RouteServer`, `status`, `recover` and the rebuild name partitions through them. Then the new `Located`. |
| **B. Node** | `node/replica/*.java`, `node/calls`, `node/mail`, `node/session` | `LedStream` implements `PrimaryPartitions`: it holds the `LedPartition`s that are in use, gathers their runs into an entry, and keeps the sections that await a commit. `LedPartition` keeps its own indexes. `Replicas.led`, `configOf` and `onReady` find a partition's stream. `FIT_LAG_ENTRIES` and `MAX_UNACKED_ENTRIES` become bytes. |
| **C. State** | `server/state`, `LogAligner` | `StreamEngine` and its `LiveState`: applying, the two positions, the row in the list, export and import. `ReplicatedState` gets the high position. Then partitions that fall behind. |
| **D. Checkers, readers** | `testkit`, then `node/readers`, `state/archive` | `Observer` tells of streams in all but `onApplied` and `onRead`, so checkers need the map. New rules: one owner, and dense indexes. Exploration draws the switch. Then following streams, for archives and standbys, which are refused until then. |

New clusters get streams by default once the model, 100,000 new seeds and the audit are clean. Then, side by side again:

| | Files | Work |
|---|---|---|
| **E. Regrouping at the managers** | `manager/decide`, `manager/group`, `manager/serve` | The proposal, the rule of shares, and the rules for images, rebuilds and `recover` |
| **F. Regrouping at the nodes** | `replica/membership`, `replica/protocol`, `StreamEngine` | Ending and beginning, the fence by partition, and keeping parents. A lone partition as a parent is the upgrade. |
| **G. Shards and pieces** | `state/runs` | As above |
| **H. Quick drops** | `Proposer`, `replica/health` | They need only cheap changes of members, so they can begin after B. |

With G come the bounds for each node that are listed under [An idle partition](#an-idle-partition), the default of 7,200 partitions for services whose rows all belong to keys, and targets of restores that adopt their source's count.

Each rule of the model gets a planted bug in E and F, and exploration draws regroupings with `recover`, rebuilds, restores, switches and upgrades.

**What can go once streams are the default:** `ReplicaTable`, and the loop's reading ahead of replicas and logs, about 600 lines. With the workers' own, that had gained lone partitions [12% at the peak](many-partitions.md).
It was deleted, and put back when the default went off again. In alternating short runs of `many-users` with 150,000 users, lone partitions took 62,000, 69,000 and 81,000 writes/s without it, and 77,000, 75,000 and 142,000 with it.
The host's speed changed meanwhile, so that shows no size. One run with it made 624 reconfigurations, and the other five none.

**What can go once no cluster upgrades from release 0.6:** `FailoverBacklog`, `PushedConfigs`, `JoinTurns`, `Stagger`, the managers' cohorts, the likeness in `ConfigList` and `Config.alike`, the turns of `WaitingPrimaries`, and the crowds of `ReadTurns` and `CatchUpPacer`.
They shorten waits, and a roll restarts every node while its thousands of partitions are still alone. `FailoverWarmUp` stays, since a first failover runs cold code with streams too.

## Where it stands

- The model is in `checks/model`.
- `node.replica.protocol` is the replicated object. It reaches calls only through `PrimaryPartitions`, catch-up through `CatchUps`, and its state as a `ReplicatedState`, which cannot run a call.
  `LedPartition` is the partition's side, and alone knows that its indexes are the log's. `ReplicaLayersTest` keeps it so. 150 explored seeds had the same trace hashes before and after.
  The protocol's fields and messages still say `partition` for the stream's number.
- The formats are built, and [the manual](../docs/formats.md) has them as they are now. A run of `PartitionRanges` is a growing record of its first partition, its count and how many come before it.
- **Streams gain 9 to 22% at the peak,** as the next section shows. They have not been timed beside 24 partitions, so it is still open whether 7,200 need shards.

### What a write costs

These are three rounds of `many-users.toml`, shortened to 15 s of warm-up and 20 s of measuring. The three clusters ran side by side on ten cores each, and changed cores after each round.
The machine ran nothing else, the data was on tmpfs, and every answer was checked. No run reconfigured a partition.

```sh
TMPDIR=/dev/shm taskset -c 0-9 checks/bench/many-users peak --set workload.warmup=15s --set workload.duration=20s --set streams=48
```

| Build | Writes/s | Median | p99, ms | Longest wait, ms | Cores that a node's loop; its worker took, in round 3 |
|---|---|---|---|---|---|
| Release 0.6 (90807a49) | 76,005; 89,440; 90,754 | 89,440 | 52; 41; 41 | 87; 69; 65 | 0.68; 0.65 |
| 9a70b874 | 71,747; 86,263; 87,681 | 86,263 | 55; 43; 45 | 90; 71; 69 | 0.72; 0.68 |
| That, with 48 streams | 87,432; 99,171; 95,244 | 95,244 | 47; 39; 40 | 73; 67; 82 | 0.62; 0.76 |

- **Without streams, 9a70b874 was slower than the release in every round,** by 6, 4 and 3%. That is less than the rounds differ, and its cause was not traced.
- With streams it took 22, 15 and 9% more writes than without, and 15, 11 and 5% more than the release. The gain is the loop's, whose time for a write fell from 8.2 to 6.5 µs by the medians. The worker's stayed near 8 µs, and it is now the busier thread.
- On the release, 24 partitions took at least a quarter more writes than 7,200, in other runs. So streams **probably still miss** the aim of 0.92.
- In the first round, 9a70b874 refused 1,181 calls as overloaded, and 1,432 with streams. The release refused none. That was not traced either.

### The node (B) and the checkers (D)

`LedStream` leads a stream, and `PartitionInStream` numbers one partition's entries. `StreamsTest` has a failover, blackouts and copies.
The checkers of logs and configurations know a stream by its first partition (`check.Streams`), and those of entries and rows go on by partition. They also judge `recover`, and the new rule *one owner*.

Two seeds in three above 10,000 draw streams. They found that [a restarted stream gave no copy](bugs/a-restarted-stream-gave-no-copy.md).
The planted bug that let a partition run before earlier terms were applied needed a write that meets a takeover while the last commit is still unknown to the backups. A blackout does not show it, since clients come back only after the replay.

[Resting partitions](resting-partitions.md) has what keeps the node's and the client's work from following the partitions, the figures with 100,000 and 300,000, and what still stands in the way.

### The state (C)

It is in `state.streams`, and needs the disk store. `StreamStateTest`, `BehindPartitionsTest` and the stories of `DamagedStreamsTest` show what works:

- Applying, checkpoints, the replay after a power loss, shelving, and erasing. An idle partition has no handle, and one that was never used has no state.
- A whole copy, which is one file and one list. Of a state and its copy, `Catalog` lists only the later, so a start cannot mix them.
- A copy of one partition under its own number, which `export` uses.
- A partition that cannot read its request ids, is damaged, or gets a section that does not fit falls behind. A primary hands over, and a backup copies only those partitions, from the primary.
- If no member is whole, the primary serves the other partitions, and mends lost rows from members whose partition is in the same term.

What is left, most urgent first:

1. **A partition whose state is gone on the last member** waits for good, and keeps the stream's log from being trimmed and the stream from being copied. In a whole stream, a [regrouping](regrouping.md) divides it out.
2. A checkpoint flushes every partition that has changed, and takes two lists. Nothing in this part has been timed.
3. A stored partition still has a `RunState` from the start on, and a row in the list. A whole copy is one file however large, and takes a trip to the bulk worker for each partition. Shards and pieces (G) are to mend those.

### The managers (A)

The setting `streams` is a count, which is 0 by default and at most the number of partitions. The design had a flag, but a test with a dozen partitions would then have had no streams.
`ClusterPlan` cuts the partitions into that many even ranges, and `ClusterState` keeps configurations by number. Placement, failover, repairs and handovers take a stream as one partition, unchanged.

- **Formats.** The count is not a new last field of a growing record, which would have lengthened every batch and so changed every trace. Only a batch whose plan has streams has format 4, which an older manager refuses.
  No layout begins below level 3. Six explored seeds had the same trace hashes with the setting off.
- **Routes, `status` and the history** name and count partitions. `recover` and `resume` take a partition and act on its stream, and the dry run says so. The entry that it names is the stream's.
- **Refused:** a node that is given the setting with the memory store.
- `StreamLayoutTest` has the layout, snapshots and the rebuilt state, and `StreamDecisionsTest` repeats every decision of `DecisionsTest` for a stream. `OperatedStreamsTest` has a drain, `recover`, a rebuild and the managers' refusals.
  These ran once on real processes, with 40 partitions and a few writes: a rebuild, `recover` from nothing, a drain, and a backup of 7 streams that was restored into 3.
  Backups, archives and standbys are in [Following streams](following-streams.md).

What is left, most urgent first:

1. Regrouping (E and F) is built, and has [its own list](regrouping.md#what-is-left).
2. The managers' arrays keep an empty place for each partition, of about 28 bytes.
