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

The aim was a write p99 within 1.5 times during a backup of 20 GB. At 490 MB on a busy machine the [ratios](../docs/backups.md#cost) were 1.3, 2.0 and 1.4, so that is not shown.

## Not built

An archive of the log, and with it a restore to a chosen time. Heap services. Another number of partitions. Increments within a partition, for which
the previous file could be offered to the sender as chunks. The emulator does not run backups or restores, so exploration does not cover them.
