# Trying to make the core smaller

**Problem.** Main code grew from 171,600 lines at release 0.6 to 210,900, and the aim was no growth. A review had also asked for two ways to bring a replica up to date, one scheduler for background work, and far fewer constants of time.

**The aim is missed.** Little of the code is dead or written twice. Its size is its scope, and what the manual promises was not to be removed.

| | Release 0.6 | Before | After |
|---|---|---|---|
| Lines in `src/main`, without the benchmarks | 171,558 | 210,929 | 211,770 |
| Constants of time | 679 | 821 | 775 |
| Lines of the scripts' rigs | | 1,988 | 1,587 |

A constant of time is a `static final` number or `Duration` outside `checks` and `examples` whose name or type has a unit of time. The review counted 559 at 0.6, by a rule that it did not state. "After" includes the fixes that landed meanwhile. Against 0.6, 57,030 lines were added and 16,818 deleted. The work described here added 1,866 and deleted 1,825, most of them moved: its splits cost as much in imports and constructors as its deletions saved.

The growth since 0.6 is in `server/state` and its converter (13,400 lines), `server/node` (9,600), `cli` (4,800), the test kit (2,900) and `server/manager` (2,100).

## What was searched, and what it gave

| Search | Found |
|---|---|
| Methods that no root reaches, from the bytecode | 101. Most are called by reflection or by rewritten bytecode. 19 were dead, and are gone. |
| Fields that are never read, constants and classes that are never named | One field |
| Parameters that are unused, or always the same constant | 35 and 69. Most belong to a callback or to a general helper. None was removed. |
| Methods that only tests reach | 89: the public client, the emulator's faults, and about 20 overloads of three lines. They stay. |
| Interfaces with one implementation | 42. They keep a package from importing another, or hold a module's contract. They stay. |
| Runs of equal lines; methods whose tokens are over half alike | In main code, 76 pairs of methods, none over 14 lines but for the settings' copiers |

Merged: nine hand-written limits on how often an alarm is logged (`Throttle`), 27 definitions of the second and the millisecond (`Nanos`), seven pauses after a failed disk operation, eight pairs or triples of constants that had to agree, the managers' twin of `SlicedWalk`, two forwarders of `Service`, and a second walk over all replicas' sizes for each report. The merge of the constants and throttles left the trace hashes of seeds 1 to 40 unchanged.

Split: `Writes` (764 lines), `Checkers` (744) and `NodeStates` (668) each lost two or three jobs. `PartitionHandle` and `ClusterState` lost one, and still have over 600 lines: each is one set of fields that all its methods share.

The splits were made by replacing text. That put a prefix into two messages, and moved an atomic out of the class to which the rules of replay confine it. A reader and `ReplayRulesTest` found them.

## Feature level 1 stays

A wrong guess was that much code serves releases before 0.6. Those before 0.5 are refused in the greeting, so only their data has code. What serves 0.5 is 34 conditions on the level, of a line or three each.

They are also what keeps a cluster with data of 0.5 or earlier at level 1 until every node has returned, so that it can go back. Without them a node would have to store level 2 before it opens such a directory, and refuse a 0.6 cluster that has not enabled it. And 36 scripts in `checks/bugs` start from 0.5. That is a new way to lose data, for about 100 lines.

## Bringing a replica up to date

There are two kinds, a range of the log and a state, but seven ways.

| Kind | Way | Why the others cannot do it |
|---|---|---|
| Log | The cached tail, and `CatchUp` from the disk | They are one stream to the follower, from two sources. |
| Log | `Backfill` | It fills a gap behind a log that already takes writes. Without it a stand-in makes writes wait for its whole absence. |
| Log | A takeover's fetch | The new primary pulls, before it may send anything. |
| State | A full copy as rows | The memory store, backups and 0.6 have no other. |
| State | A full copy as [files](pieces.md) | It is quicker, and needs level 3. |
| State | A [difference](differences.md) | It costs what changed, where the log no longer reaches. |
| State | [Mending](mending-from-a-damaged-peer.md) some rows, or some partitions of a stream | It works when every replica is damaged somewhere. |

The four of the second kind already share one transfer (`state.copy`). Each of the seven has a promise or a measured target behind it, so none was removed.

## Background work

There is no one scheduler. The pacers guard four different things, on different threads or machines:

| What is scarce | Who shares it out |
|---|---|
| A loop's turn | `SlicedWalk`, `ReplaySlices`, `StreamSweeps`, `MirrorCommandQueue`, `DueTurns` |
| A disk and its links | `Pace` with `CopyTurns`, `ReadTurns`, `RewriteWriter`, `ScrubPace`, `ListPace` |
| The members' time for new configurations | `Stagger`, `JoinTurns`, `CatchUpPacer`, `UnhurriedProposals`, `PushedConfigs` |
| The fleet's copies, at the leading manager | `CopySlots` |

One scheduler for the first row, and one for the third, look possible. Either changes the order of work in a failover, so it would need the fleet's figures and the seeds again. It was not tried.

The same holds for the remaining constants. Many are a pause or a patience of one class, and could be rounded to a few shared values. That would lower the count and tie unrelated things together, and would remove no rule.
