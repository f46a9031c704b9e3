# Disks have a size

## The problem

Nothing read free space. Three nodes whose disks filled served no read, delete or copy in two runs of three, so adding nodes did not help. The balancer filled a small disk like a large one.

## When to refuse

| Option | Why not |
|---|---|
| A share of the disk, such as 5% | A node with 100 MB of data would refuse writes on a workstation with 20 GB left. The room that rewriting files needs follows the node's own data. |
| Refuse every write | The way out of a full disk is to delete. |
| Let a service mark the methods that shrink | A new obligation, and a wrong mark fills the disk. |
| Drop a nearly full member, as a slow one is | Equal disks fill together, so all would be dropped in turn, and the repairs would fill the rest. |

So the reserve follows the data, and the primary measures each write: while a member is short of space, a call looks up each row that it changes, and is dropped if the sum grows. That costs a read for each change, but only then.
A dropped call was already a result that clients, the gateway and the checkers knew, so released clients get the reason in words. The price is that the refusal is remembered under its id, and that its command is still logged.

A backup's state travels in its heartbeats. Going through the managers would take a report's interval, which is seconds in a large fleet.

One exception keeps an old promise. A disk that another program fills at once used to cost only a failover. With one threshold it would have stopped its partitions' growth until their replicas had moved. So below an eighth of the reserve a member no longer counts, if two others have room.

## Placement

Replicas in proportion to the disks' sizes would put load where the space is, also while every disk is nearly empty. So numbers stay even, and space only sets limits: 70% for taking, 80% for giving.

Free space lags behind a move at both ends, by the length of a copy and by up to a minute of reclaiming. The leader therefore goes by what a node would hold once its moves are done. A node's directory is measured, and the engine's sizes only share that total out, so an engine may be wrong by a constant factor. For a minute after a replica has left, the factor is not raised. In the model, a node that must give 50 of 90 replicas gives exactly those on one report, and 12 more moves even out its rack.

## What exploration found

- The memory store kept up to 256 MB of spare files and let a file be three quarters waste. With refusals alone its disks still filled. It now gives both back while space is short.
- A node that had been away returned, started 16 small copies beside the states that they were to replace, and filled up. A copy now starts only if it fits beside those under way.
- A small node that was away while its partitions outgrew it filled up by replaying their logs. The managers now drop a learner below half of its reserve. With a reserve of 10 MB that comes too late, and the node fails as a full disk did before, with no loss.
- Such a node then hovered at half of its reserve, was named and dropped by turns, and so never counted as calm. Nothing moved off it, though empty nodes had joined. A nearly full node is now the last choice even for its own replicas, and nobody waits for it.
- A node counted the empty state of every partition that it had been asked about.

## Real disks

On a busy machine, with RocksDB on small ext4 volumes:

| | Before | Now |
|---|---|---|
| Three disks of 500 MB fill | Mostly no read, delete or copy | 48 of 48 keys are read and deleted from |
| Three empty nodes join | | All 48 take writes about 20 s later. Until the store gave space back, 2 did. |
| Three of six nodes are old, and one of those is drained | The tables stay | 0, 201 and 200 MB of tables, from 373 each, within 30 s. The drained node's directory keeps 264 MB, mostly log. |
| One of four disks has 600 MB, and 7 MB/s are written | | It gives 111 of 225 replicas away, but 9.5% of the writes are refused meanwhile. |

In the last row the fifth of the room that is left at 80% lasts about 8 s, which is less than a flush and a compaction lag by. We first left that, since a disk that takes an hour or more to fill has the time.

Exploration kept meeting it, so disks are now judged as they will be in a minute (`Growth`). The rate is the lesser of two samples in a row, since files that are being rewritten count twice for a moment. It applies only while some disk has room.
A former whose replicas have outgrown its disk is not recalled, and stand-ins with no room for their copies no longer keep the copy slots. `DiskSpaceTest` guards these; their gains were not measured apart.

## The log

The log's limit follows the free space, which each loop reads for itself. That also mends [the idle loop](bugs/idle-loop-keeps-the-disk-full.md).
A quiet log kept its last 64 MB for good, deleted messages included. It now ends files by age. The default is a day: an hour would send a node that was away for 12 minutes into full copies.

## Rebuilding on many nodes

Emulated: 48 nodes in three zones, 225 replicas of 27 GB each, and one node's disk is replaced. One node takes 290 MB/s.

| | Whole again after |
|---|---|
| The node is refilled (extrapolated from 45 GB in 155 s) | 5.8 h |
| Once 10 GB wait for a node, another takes the copy | Not within 40 min: 88 of 225 copies. When all 16 nodes of the zone were busy, the rest queued at the emptied one. |
| And if all are backed up, the shortest queue | 25 min |

Each such choice adds peers, and the balancer later copies a node's worth back. Small copies therefore still wait for the usual node.

Evening out used to stop while any partition lacked a replica, so that a returning node would not look empty. One dead node then held everything up for `copy_delay`. Now only the nodes that are owed replicas are left out, and it pauses only while a repair waits for a slot. Pausing for any waiting copy was tried first, and a drain then held up the other racks.
