# Backups as copies, and restores as writes

## The problem

A cluster could be saved only by stopping it and copying every directory. Such images are also what the recovery rules trust least.

## Getting the state out

A full copy already freezes a partition at an exact position, in one format for both stores, paced and resumable. So the command runs the nodes' own
receiver, with a file where the store would be. The sender did not change.

A copy alone is not enough, because a backup replica applies late and could lack an acknowledged write. The command therefore first makes a
linearizable read on each primary, which returns its position, and asks for a copy at or after that.

Resuming has a trap. If running the command again kept all that an interrupted run had saved, a nightly job would hand out yesterday's
partitions under today's date. So a plain run keeps a file only at exactly the primary's position, and `--resume` keeps the rest along with the old date.

## Getting it back in

These were weighed, and only the last was built.

| Option | For | Against |
|---|---|---|
| Write node directories offline | Fastest | It would have to invent logs, configurations and proofs, which recovery treats as evidence. |
| Have replicas import the snapshot as a copy | Also serves heap services | The state would not follow from the log. Members could differ at one index, which needs new rules. |
| Send the rows through the log | Backups apply a primary's row changes without the service, so replication needs nothing new. | Every byte is logged. Heap services have no rows. |

A step is a command that the framework runs in place of the service. Its number makes it take effect once, and the count is stored with the request ids, so it
survives failovers, checkpoints and copies. Request ids could not do that job: they expire, and the last step replaces them with the backup's.

A partition refuses calls between its first step and its last. Otherwise an append to a half-restored inbox would be acknowledged, and then overwritten.
The price is a comparison or two on each call and each applied write, which was not measured.

## What was seen

Two runs on real processes, from the disk store to memory and the reverse, had 24 partitions and 2,000 appends a second.

| Step | Outcome |
|---|---|
| The first backup is killed | `restore` refuses it as incomplete. |
| A node is killed during the next | It finishes. |
| That backup is restored onto five nodes, from four | In the second run all 51,158 appends acknowledged before it began were there. The first missing one was acknowledged 2.6 s after. |
| A restore onto three nodes is killed, then the whole cluster, then a node during the rerun; afterwards a node's disk is wiped | The export equals the source's: 55,070 and 95,101 rows. |

The first run proved less than it seemed to. Its load ended about 2 s after the command was started, which showed only because no write at all was missing. The second ran longer.

The aim was a write p99 within 1.5 times during a backup of 20 GB. At 490 MB on a busy machine the ratios were 1.3, 2.0 and 1.4, so that is not shown.

## The archive

Nodes could have pushed their logs, or kept them for a registered reader. Either puts a slow or dead archiver's state into every node. So the command pulls, nodes keep nothing for it, and it fails aloud if it falls behind what they hold.

An archive is worth little without knowing up to when it is complete, and an idle partition's last entry says nothing about that. So each question goes through a linearizable read on the primary: the answer covers all that was acknowledged before it was asked.

A restore does not send the archived entries to the cluster, whose indexes and terms are its own. It folds them into the saved rows and request ids on its side, and sends steps as before.

The code that follows the logs runs on `Environment`, so exploration runs it too. No seed draws it, since another machine would change every existing seed's run. It found these:

| Seen | Cause |
|---|---|
| 2 of 250 seeds: told of another history | A new primary serves reads from a state that is ahead of the commit point it knows. The archive now goes by what the read saw. |
| 2 of 250: lacks a committed entry | The checker's fault. The entries only opened a term, and a read need not see those. It now asks for writes. |
| 2 of 120: stood still for 16 s | Patience grew with refusals and fell at each answer, so it was long for a silent node and short for a slow link. It now follows how long answers take. |

One of those traces also showed that no emulated backup could finish where a scenario had ballast. Nothing had failed, because nothing was compared. The count of comparisons is now reported: 4,951 in the next 500 seeds, which had the default log sizes and no failure.
The archive of a partition broke off 6 times in them. In the three that were read, no remaining member had the next entry: all had begun with a full copy after it.

On real processes, four nodes with 225 partitions took 3,000 appends a second. The end stayed 1.0 to 1.3 s behind, and was seen at 2.6 s during a pause of one node. Then all were killed and their directories deleted. The end was 0.73 s before that, and a restore onto three nodes had
each of the 99,942 appends acknowledged by then, once.

## Fewer copies at once

Three nodes with 1.5 to 2 GB took 5,000 appends a second. These are the write p99 during the first 15 to 20 s of a backup, over that of the run before.

| | Ratios |
|---|---|
| Three at once, with the archive, onto the nodes' own disk | 1.7, 0.8, 5.5 |
| The same into memory, as for a disk of its own | 1.5, 1.9, 1.9, 2.1 |
| Three at once, no archive | 1.2, 2.0, 2.1 |
| One at a time, no archive | 0.8, 1.3, 1.0 |
| One at a time, with the archive | 1.1, 1.3, 0.7, 0.9 |

The first guess was that the command's own syncs held up the logs, and the second was the archive. Neither was the cause. One copy at a time moved as many bytes as three, within a tenth. Probably that is because each sender's pace seeks 1.5 times its usual tail, and a write here waits for all three
nodes. So the default is now one copy for every three nodes, and at most three. 20 GB was not tried, for lack of disk.

## Not built

Heap services. Another number of partitions. Increments within a partition, for which the previous file could be offered to the sender as chunks. Resuming an archive. The emulator does not run the steps of a restore.
