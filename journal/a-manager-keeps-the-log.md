# A manager keeps the log of the last node

**Problem.** A primary that reached no other node went on alone after 8 s, and acknowledged writes on its own disk. If that disk then died, they were gone, although both older copies and every manager were intact: 20 of 20 on release 0.6 (`checks/bugs/operator/last-node-writes-on-two-disks`). `min_copies = 2` prevented it only by giving up the 15 s.

[The earlier proof](two-copies-or-15-seconds.md) shows that no second *state* can be had in time. It says nothing against a second *log*. The 15 s are promised only while a majority of the managers can be reached, and their machines have disks.

## Options

| Option | Outcome |
|---|---|
| Put the writes into the managers' Raft log | Not built. Every decision would wait behind them, and every snapshot would carry them. |
| A second protocol: the primary stays alone, and also sends its entries to a manager | Not built. It needs its own rules for restarts, old images and fencing, or else only `recover` can use that log. It would also have to be written again for streams. |
| A whole node, with the state, on each manager's machine | Not built. It needs the service's code, and a disk and a heap of a node's size. |
| **A member that never has the state** | Built. A stand-in that is still copying was already such a member. |

A *log keeper* runs a node's own log, links, session and backup role, over a state that never exists. So proofs, marks, fences, floors, the takeover's fetch and `recover` apply as they are. It knows only configurations and entries, so it will keep a stream's log as it does a partition's.

## The new rules

`checks/model/run keeper` follows which disk holds which write, with three nodes and three log keepers, of which one shares a node's host. With three writes and two lost disks it holds in 15.9 million states. Without any one of its seven rules it fails in 3 to 8 steps.

| Rule | Why |
|---|---|
| It is named only where a write waits. | A node that is cut off has thousands of idle partitions. None of them should cost a manager anything, or come to need its disk. |
| A node that can stand in replaces it at once, even without the state, unless that is a former. | A manager's room is small, and a copy can take long. |
| One that returns catches up, and never starts anew. | Its entries may be the only second copy of those writes. A keeper that never held the partition is preferred, since it has nothing to catch up on. |
| It deletes its log once two nodes have the state, and not only when the partition is whole. | With two nodes left for weeks, the room must be free for the next failure. |
| It does not count on the primary's host, also after a takeover by the node on its own. | That would be one disk. A cluster whose nodes all share a host is a trial, where processes stand for machines. |
| A full log refuses writes. | It says `SATURATED` in its heartbeats, at which primaries already hold writes and then refuse them retryably. |

## Choices within that

- **It starts on demand.** A manager starts it when it applies a configuration that may need one, which is some 3 s before a write has waited. A healthy cluster runs none.
- **It has a loop of its own, and no port.** On the manager's loop, entries would queue in front of decisions. A second port would collide with managers on consecutive ports, and with firewalls. So it dials its primaries, also as a former. It complains of nobody, since that could only depose the last node with the state.
- **The leading manager is the last choice,** as each decision waits for its disk.
- **The managers find it only by its id.** Some forty loops over all nodes place, balance, count and await them. Leaving log keepers out of that list changed none of them, and four take them in again.
- **A cluster that was created on one machine stays alone** until a second joins, whatever its `replicas`. Otherwise it would stop for good once the log was full.

## What it costs

A log keeper is a witness. If its disk goes while the managers are rebuilt or restored, the partition waits for `recover`, which then loses nothing. Before, the one node went on unasked. We did not add an exception: a former may have taken over through that keeper, and a rebuild has no proof that the last node's disk is not an old image.

The model gives the primary an endless log. A real one is trimmed, which [lost writes](bugs/returning-stand-in-erases-its-log.md) until the last node kept all of it.

Below feature level 3 a partition still goes on alone, since older nodes cannot follow a log keeper. The tests of that state now run at level 2.
