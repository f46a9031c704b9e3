# Following streams, and backups of 100,000 partitions

## The problem

Archives, standbys, `incident`, `replay` and the check of `load` read a partition's log. A partition in a [stream](streams.md) has none, so they were refused.
They also did something for each partition at each poll, and a backup made a connection, a file, a sync and five round trips for each.

## What a reader asks

| Option | Why not |
|---|---|
| The node shows each partition's sections as a log of its own, and readers stay as they are | With many partitions each write costs the source's loop a question and an answer, and each poll visits all partitions. |
| Readers store the stream's position | Three stored formats change. A regrouping ends that position, and a standby's partition that moves or pauses leaves the others' behind. |
| **Readers store only their partitions' positions, and follow by the stream's** | Chosen. A stream's position is a short cut that may be thrown away at any time. |

1. A cursor asks about its partition as before, so it needs to know nothing of the cluster, and a source of release 0.6 answers as ever. In a stream, the answer is `InStream`.
2. The cursors of one stream send a `Seek`. The primary compares each position with the partition's state, which tells whether it has logged more. For those it reads the log backwards from its end, in stretches that double.
   So it needs no hint and no index, and reads at most twice what the reader then will. Another member can only tell what it finds.
3. They then ask as one, with the code and the rules of a lone log (`Pursuit`). A reader that wants the whole stream gets its bytes undecoded. A standby's node gets only its partitions' sections.
4. Each section names its partition's previous entry, so the reader checks that it fits.
5. **Any doubt ends in a new `Seek`:** a fork, a trimmed log, a section that does not fit, or the end of a parent after a regrouping. No message names a child. The search takes in the logs that have ended, and only a partition whose own next entry is gone needs a copy.

Cursors that begin late form a group of their own, which joins the others once it has caught up. Rewinding the one group for each would send everything again, and a standby's partitions pause and resume all the time.
A group waits while a listener has no room, and leaves it behind after a second.

Telling each cursor the time is still a visit to each. It is done once in 5 µs times their number, so with 100,000 an archive's end moves twice a second.

Two of my mistakes were found by exploration, and are now planted:

- A poll called a partition quiet whose question was being answered without one.
- A busy partition's read is answered in the middle of applying an entry, where every search was refused.

## Whether a history has a position

A backup must not replace one that has writes which the cluster has lost, and a standby must not copy over such writes. Both ask whether the history has a position, which may be far before the log.
The answer rests on the openings of terms that began in doubt, and those have the stream's indexes.

| Option | Why not |
|---|---|
| Keep the stream's index beside each position, as first planned | Manifests, archives and a standby's row all change, and a regrouping voids the index. |
| Each partition remembers where its last 32 terms began | About 200 bytes for each partition, in memory and in each flush, for what is nearly never asked |
| **It remembers only where it stood before a term that followed a doubt** | Chosen. Most partitions have none of these *landmarks*. |

The primary marks the partition's next opening, so every replica notes the same. Landmarks are kept with the request ids, so copies and regroupings carry them, and they are left out of what another cluster gets.
A position is held if a landmark, or the partition's last entry, is at or after it, and no doubt lies between their terms.

It errs only towards "cannot tell": for a position from before a restart if the partition was still alone then, and after a `recover` that lost nothing.

## Backups

A *bundle* is many partitions' snapshots in one copy. It is made of each one's ordinary export, so it works for lone partitions and either store. The stream's own copy would have been exact, which a backup does not need, and may be 80 GB.
A bundle is saved as one *pack*, in which each state has the bytes that its own file would have.

A batch is about 16 MB by the sizes so far, and at most a 256th of the partitions. So large partitions, and all of a cluster with under 512, keep files of their own. A pack is kept for the next backup only if none of its partitions has changed, or erased rows would outlive that backup.
Questions to all partitions go 256 at a time from one loop, and an archive's blocks are written together.

## Standbys

With 100,000 partitions the first standby stood still, for reasons that had nothing to do with logs:

| Cause | Remedy |
|---|---|
| Each report listed every closed partition, and summed over all. That was 54% of a loop's samples. | A stream's number stands for all of its own, and modes are bits. |
| A partition stores the time when its source has been silent for a second. So once the loop was late, all did at once, which made it later, until peers gave it up. | `Chores` lets 128 be under way. |
| A command sent to all partitions at once, and waited up to 10 s before it asked one again. | 1,024 at a node, and each that is done brings on two more. |

## What it costs

`checks/bench/readers` ran with three nodes, 48 streams, 200,000 users and 4,000 writes a second. All processes shared four cores, the data was on tmpfs, and other work kept the machine's load at 25 to 110. So these single runs are leads.

| | 225 partitions | 100,000 | Rate kept; the aim is 0.8 |
|---|---|---|---|
| A backup of 0.6 million messages | 7.1 s | 13.3 s; before bundles it had not ended after about 4 minutes | 0.54 |
| A backup of 2.4 million | 17.0 s | 23.3 s | 0.73 |
| A restore of 0.6 million | 5.2 s | 35 s | 0.15 |
| An archive: how far behind; its processor time for a write | 0.3 s; 12 µs | 0.6 to 1.0 s; 42 µs | It kept up, and its peak was not measured |
| A standby: making it; a planned switch | 4.8 s; 1.2 s | 47 to 52 s; 30 to 38 s | |
| A standby's nodes, for a write | 151 µs | 490 µs | About 0.3 |

With 7,200 partitions, and a node of each cluster killed under load, an archive had no gap and a standby of 12 streams switched. Both had the source's rows. A cluster of release 0.6 switched under load to one with streams and ten times the partitions, and the longest write waited 487 ms.

**What stands in the way:**

- A backup pays about 60 µs for each partition, for a read of its end, its export and a trace. By the two sizes above, that reaches 0.8 at about 4 million messages. Asking for a stream's ends and traces in one message would take away two of the three.
- A restore logs three commands in each partition, and a planned switch sends five while writes wait. Both need a command that a stream takes for all its partitions.
- A standby logs a step for each partition that has entries, and one a minute for each that has none. With many partitions that is a step for each write, where 225 share one among dozens. The position and the time would have to be kept for the stream.
- After a standby's stream has moved, its lag shows the stored time, up to a minute ago, until each partition has heard the source again.
- An archive that has fallen behind saves each partition again in a file of its own.
