# Names, packages and the converters

## The problem

A review of 0.6 found many classes named by one-word metaphors, which nobody can search for, and 46 names that were used more than once.
Five packages had 49 to 78 files. The converter of old heap data sat inside `server/state`, and RocksDB was 101 MB of a 124 MB archive.

## Names

164 classes got a name for their job, chosen from the first sentence of their Javadoc. Fields and variables of the same word followed.
Older entries of this journal use the old names: `git log --follow` leads from one to the other. Some that occur often:

| Was | Is | Was | Is |
|---|---|---|---|
| `Arrears` | `FailoverBacklog` | `Relief` | `PrimaryOffload` |
| `Bygones` | `RemovedNodes` | `Cohorts` | `SharedReviews` |
| `Lineage` | `CodeHistory` | `Rehearsal` | `FailoverWarmUp` |
| `Stroll` | `SlicedWalk` | `Pursuit` | `LogTailer` |
| `Impasse` | `StoppedPrimaryHandover` | `Canvass` | `StationPoll` |
| `Grace` | `LeaseGrace` | `Companion` | `ObituaryProcess` |
| `Replica`, `Follower`, `Applier` in `raft` | `RaftReplica` and so on | `Manifest` | `LogManifest`, `StoreManifest`, `BackupManifest` |

The public API, the glossary's terms, the debugger's entry points and the system commands keep their names. So does `service.Misuse`, whose full name is in stored results.
Records are encoded by position, so renaming one changes no byte. `ReleasedMessagesTest` lists layouts by type name, and five names changed in its lists.

## Packages

| Package | Files before, after | New packages below it |
|---|---|---|
| `service` | 78, 23 | `encoding`, `schema`, `call`, `rows`, `saved` |
| `node.replica` | 61, 22 | `admission`, `catchup`, `due`, `membership`, `health`, `divergence` |
| `state.runs` | 59, 14 | `block`, `memtable`, `file`, `compaction`, `repair` |
| `runtime` | 57, 19 | `net`, `tls`, `disk`, `obituary` |
| `simulation` | 49, 12 | `inboxes`, `operators`, `faults`, `audit` |

It was one commit, made by a program from javac's resolved symbols, so that it collided with no other work. Replacing text would have confused the names that were used twice.

**The price** is about 1,050 declarations that became `public`, since a use or a Javadoc link crosses the new borders.
**The borders are not yet one-way.** The protocol, which stays in `node.replica`, still imports the packages below it: its classes reach each other through `Replica` and `Replicas`.
Turning that round needs interfaces on the path of a write, which is a change of design and not a move.

## The converters

| Option | Verdict |
|---|---|
| An offline tool | Converting heap data is a protocol among replicas, so it needs a running cluster. |
| Ship the last release as a bridge | It would take all of the code out, but every archive would carry two builds. Not tried. |
| One module for both converters | Everyone who tests a service in the emulator would download RocksDB. |
| A module for each | Chosen. `server/conversion` holds the heap's converter, and `server/rocks` stays as it was. |

The states know `server/conversion` only as `HeapConverter`, and `Node` plugs it in. The hooks remain: `Writes` asks whether a conversion has an entry to log,
`PartitionHandle` notices old entries, and `service.ReleasedEncodings` needs its package's internals.

The archive keeps RocksDB's libraries for Linux on x86-64 and ARM64, as it does Netty's. That makes the jar 28 MB and the archive 51 MB.
Leaving out the two for musl would save about half of the jar, but a store that was written there could then not be opened.
A build in a checkout still uses the whole jar.
