# Rows that no replica can read

A partition with such rows gave no copy, so it stayed on the disks that it had, and in the end took no writes. On a stream's last member it kept its neighbours on one disk too. Now what is lost is a stored fact, which the store's list and copies carry. The options were worked out from the code, and the last two were built.

| Option | Verdict |
|---|---|
| Rewrite the runs without the holes, and mark those ranges as lost | A hole is the key range of a bad block, and one block of a small, new run can span most of a partition. Its filter lets nearly all of those keys be served from older runs. The rewrite would destroy them. |
| Drop only the bad block, and store its range and filter as a mark that fails reads | Older values lie under the mark, so no merge can take it in. The memory store, `export`, restores and standbys must all obey it, or they answer wrongly. |
| Copy a stream without the partition, and mark it as lacking | The receiver counts as a copy, so the managers may release the only replica that has the partition's readable rows. |
| [Divide the partition out](bugs/one-damaged-partition-keeps-its-streams-log.md), whatever `regroup` says | It stores no new format, but needs two members with the state, and does nothing for the partition itself. |
| **Copy the runs as they are, bad blocks and all** | Chosen. It gives nothing up. No reader has to learn a mark: the block fails its checksum at the receiver as it did at the source, so no answer can be wrong. |

## The rules

- A place that has failed for ten tries becomes a `BadPlace` of its run, in the list. A start and a copy's receiver take it up as a flaw, so neither passes for whole.
- Only a primary gives such a copy, once it has asked its peers for the rows in vain.
- Only such runs go unchecked, with zeros for sectors that give an error. They arrive without a checksum of the whole, so they are never passed on as sound. If the error has passed meanwhile, the checksum fits, and the run arrives sound.
- A replica asks for such a copy only if it has no state, or if its shelved one was asked for the lost rows and is too old or lacks them too. That holds [for each damaged partition](bugs/damaged-copy-replaces-the-last-sound-rows.md) of a stream. That state's files are kept, since they may have an earlier form of the rows.
- Such a copy counts as whole only beside a damaged primary, and once every intact former has turned out to be damaged too. Otherwise the managers would let that former go, and the log from which it could catch up. That costs writes once the log is full, until the operator starts or removes it.

## Wrong guesses

- At first ten tries of the disk were enough to give such a copy. On busy cores it then arrived before a peer's rows did, and the partition counted as whole while keys failed (`store/two-damaged-copies-make-no-whole-one`).
- The pause between a damaged backup's tries at a repair grows to a minute. That did no harm while such a backup was no copy. Now a test killed both healed members within it. So a primary that becomes whole opens its damaged followers anew, which ends their pause.
- A row of its own, beside the request ids, was to say how far a shared run goes. It would share their block, so a merge would open lost ids that `resume` has replaced. And an earlier release would carry it past newer rows. It is now part of the ids' row.
- At first it was enough that each former was back as a learner. By reading, the waiting copy could then count as whole, and the log go from which the former would have caught up. No story showed that race, so the stricter rule has no test of its own.

## What is left

- **A stand-in and a former can wait for each other.** A former that the log no longer reaches keeps its state unshelved until a second member is whole. The stand-in's damaged copy counts only once that former has taken one. To count it sooner could release the former before it has been asked.
- **Dividing out stays.** A partition that has lost its request ids, or rows that applying needs, stops applying. Its stream then cannot be trimmed or copied, and only a division frees it. That needs two members with the state. Giving the ids up unasked could run a write twice. Also, a repair asks for all damaged partitions of a stream at once, so one lost for good would bar the others'.
- **Backups** hold rows, and not runs. One with holes would replace the last that has those rows, and a restore would have to obey a mark. So such a partition still gives none.
- **A flawed tier is never merged,** nor are those under it. Their dead rows stay.
- **The loss of both roots** of a shared run stops all partitions of its shard ([why](bugs/damaged-root-is-never-mended.md)).

Nothing changes on the write path, but that a flush copies a shared partition's ids once more, and adds about ten bytes to them. A shared run is longer by its root, mostly under 1 KB. Neither was timed.
