# One write path

## The problem

[Heap replay](heap-replicas.md) ran every write on every replica, and tried to prove arbitrary Java deterministic with digests, samples and walks
over fields. It took two commits a write, had no backups, and needed 45 s to restart with 90 MB. Three marked tests showed what no budget of checks
could end: a read of a large state that a failover contradicted, an acknowledged state that could not be saved, and an order that an upgrade changed.

## The rule

Only the primary runs a service. After a write it saves the state, logs it as rows, and goes on with an instance that has loaded those bytes.
The running instance is thus always a function of the rows, which is all that a successor has.

## Choices

| Question | Options | Chosen |
|---|---|---|
| How do writes that share a save commit together? | An entry each, with the changes in the last: a takeover may commit only some, whose ids are then remembered without their effects. One index for all: writes are numbered before they run. | Each keeps its index. The last entry carries all ids, results and changes, and the others are empty. Applying needs no state between entries, and takeover is as it was. |
| Which write spoiled a save? | Running all singly costs a save each: minutes for 1,000 writes at 1 MB. | Halve the group, and double it after each success. One among 200 is found in under 20 failed saves. |
| How are chunks named? | Numbers depend on the history, so `replay` could not compare states. | By checksum and ordinal. The head row is then a digest, and holds the last chunk, so a small state is one row. |
| When does a new version take over? | At the next call: an idle partition would skip a version's `load`. | At an entry of its own. `KeyState` cannot visit every key, so it follows the rule of a `Store`. |
| The reloaded content differs | Serving it loses an acknowledged write. Always dropping stops services whose `save` counts or notes the time. | Drop, unless `save` differs from itself too. |
| The reloaded order differs | Dropping fails every service that lists a hash table. | Serve it. A heap state is loaded once more, which turns a reversed queue back, as the manual had promised. A `load` that sorts now shows in the first answer. The walk over fields used to hide that until an upgrade. |
| The cache of keys | One for a node would need to hear of every instance that is let go. | 128 KiB of saved bytes for each partition. A heap that fills empties them all. |

## Measurements

`checks/bench/wallet/run`, alternating with 31de97cf, in thousands of writes/s: least, median and most of three runs. Four clusters shared 32 cores and a disk.
The starred rows are from a noisier machine.

| Case | 31de97cf, heap | Now | Ratio |
|---|---|---|---|
| `KeyState`, two cores a node, 1,024 open | 108, 114, 128 | 246, 269, 293 | 2.4 |
| The same with 8,192 open * | 235, 253, 266 | 383, 417, 500 | 1.6 |
| One core a node, while the other clusters start * | 36, 39, 42 | 101, 109, 162 | 2.8 |
| One core a node, afterwards * | 65, 67, 69 | 203, 214, 234 | 3.2 |
| `HeapState`, 48 small partitions | 108, 114, 128 | 187, 195, 196 | 1.7 |
| 3 of 35 KB | 86, 94, 125 | 153, 165, 172 | 1.8 |
| 3 of 1 MB | 115, 121, 136 | 4.8, 5.7, 5.9 | 0.05 |
| The same with `LoadedKeys` * | 92, 100, 103 | 4.9, 5.1, 5.1 | 0.05 |
| 3 of 4 MB | 164, 168, 200 | Filling took too long, and with 65,536 writes open it timed out | |

**The aim of three times was met only with one core a node.** The prototype's 3.4 came from two cores for everything. With more, the rest of the write path is the
limit: the old release's wallet on a `Store` gave 227, 239 and 313. One partition of 4 MB gave 1,200 writes/s and a median of 0.94 s on a busy core, which is only a lead.

Measured again on 757b2252, with two clusters on one disk, in the order run. The host was quiet only in the first round and in the last run of the new build.

| Open writes | 31de97cf | `KeyState` | Ratio in the quiet round |
|---|---|---|---|
| 1,024 | 116, 42, 69 | 236, 120, 252 | 2.0 |
| 4,096 | 306, 136, 183 | 399, 231, 413 | 1.3 |

The medians give 3.4 times, but only because the host slowed the old release. A profile of a node is flat, and 400,000 writes/s is also the peak of plain appends to the memory store. So `KeyState` has little of its own left to save.

## What large states lose

Two saves, a load and the chunks took 103 ms for 100,000 accounts in a loop on a busy machine, and 562 ms for 400,000. Most was the sorting of a `HashMap`, which
stays because `load` is promised sorted maps. `LoadedKeys`, in f76e9336, looked up the keys that were last decoded instead. That alone made it 43 and 257 ms.

I expected the cluster to double too, and it showed no gain. A profile of a node shows that sorting has gone, except while keys are added. What remains
is the service's own `load` (36%), encoding (49%, half of it those look-ups), and collections that copy two live states (a sixth of the time). The client also opens fewer writes when answers are slow, which I did not separate.
So it was taken out again: it also needed a `ThreadLocal`, which the rules of replay forbid.
To try next: leave out the second save, which needs another way to make a cold load and a reload agree.

## What went wrong on the way

- Exploration with `backup` failed 15 of 1,500 seeds. A partition without ids ignored an entry's elapsed time, and one loaded from a checkpoint counted it. The entry for a change of version made that common. Both count it now.
- A restore demanded the very jar of the backup, since it shared the rule for a node that joins.
- The tutorial's forgetful `load` is now refused at once, so it plants a bug of timing instead. That needs no fault, only calls in one millisecond.
