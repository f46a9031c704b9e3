# Counting the syncs of a failover

## The problem

On `dd7171c`, 562 of a million seeds failed that have a disk at 0.8 s a sync for good. P4's 15 s are then 18 syncs, and a change that finds one under way waits for two.
We had put the failures down to the length of a failover. The largest cause turned out to need no failure at all.

We sorted the failures by their lasting fault, and ran only the one new seed in 54 whose draw has such a disk.

| Build | Seeds drawn | Run | Failed | In a million |
|---|---|---|---|---|
| `dd7171c` | 1,001,000 | all | 562 | 561 |
| Before these changes | 30,000 | 595 | 21 | 700 |
| Reads on a lane of their own | the same | 595 | 10 | 330 |
| Also the managers' two changes, and the early answer to an opening | 200,000, with those | 3,658 | 28 | 140 |
| Also no stored proposal, the quicker start, and shared erasures | the same | 3,658 | 8 | 40 |
| The same with small changes, on seeds never read | 300,000 | 5,599 | 20 | 67 |
| With spares deleted, on other new seeds | 500,000 | about 9,200 | 19 | 38 |

The row with 8 flatters us, since we had read those seeds' failures. Changes that share a row were not run apart.

## What was in the way

| Step | Cost | Change |
|---|---|---|
| Entries that had left the cache were read back on the lane that syncs checkpoints, new segments and the identity file. | A primary applied nothing for up to 5 s, and refused reads. | A third lane, which never syncs. A segment is reused only once the reads that were begun are over. |
| The managers stored marks every 250 ms, with one batch in flight at a time. | Up to a commit before each decision | Marks alone take at most one commit's time in 16. |
| A verdict was committed at once, and the appointment waited for a probe's answer, which came 1 ms later. | A commit | Where commits take 100 ms or more, the leader probes first and waits an eighth of a commit. |
| A replica stored the configuration, then answered the opening, then stored the first entries. | 1 to 2 syncs | It answers at once unless a takeover rests on the answer. Its acks still wait for the configuration, which is the rule that the model of a rebuild has. |
| A primary stored a proposal before it sent it. | 1 to 2 syncs | Deleted. A rebuild had come to hear the learners instead, and nothing read the stored proposal. |
| A start waited for the identity file to name the new segment. | 2 syncs | It waits only if the file is missing or damaged. |
| A start synced every spare checkpoint file, and then wrote each one's head again. | Up to 16 syncs | Spares are deleted, under the one sync of the directory. |
| After a `recover`, each partition waited for a flush of its own before it could lead or ack. | 1 or more for each partition | The memory store shares one. The disk store skips it if nothing was erased. |
| A new primary gave absent holders two suspicion times, and the leadership moved after 0.2 s. | A new term, or an election | Both follow the measured sync time. |
| A node was called slow against the last figures of dead peers. | A handover | Only live peers count. |

Longest write wait in seconds, as the least, the median and the most of seeds 1 to 12. Emulated, memory store, six partitions, every disk at 0.8 s, the managers' too.

| Case | `dd7171c` | After |
|---|---|---|
| No failure; segments of 32 KB, 250 requests/s of up to 3 KB | 9.7, 12.2, 15.7 | 1.7, 1.7, 1.8 |
| A primary is killed | 7.0, 7.3, 8.2 | 5.4, 5.6, 5.7 |
| So is the leading manager, with two replicas, so a stand-in is needed | 11.5, 12.5, 14.2 | 7.2, 8.1, 8.5 |
| All nodes lose power | 11.0, 11.2, 11.4 | 10.1, 11.0, 11.3 |
| All nodes are killed, under the first row's load | 17.9, 21.2, 25.6 | 12.8, 13.0, 13.1 |

Deleting the spares alone took the last median from 15.8 to 13.0. An ordinary failover loses the same one or two syncs, which on a quick disk is nothing beside its detection. We did not measure that.

## Going on alone beside a second machine

There were two causes. The managers accepted the proposal in the very batch that registered the second machine; they now take the offer back while any node waits to register.
Or the second machine had been starting for over 7.5 s, and the managers knew nothing of it. That is rarer now, but not gone. A node could announce itself before its disk is open, but the partition would then wait for it beyond 15 s.

## Wrong guesses

- **The client's window.** A stuck partition's refusals count as overload, so we supposed that its backlog drained from four calls up. Treating them apart gained at most 0.15 s in four scenarios, and was taken out again.
- **Probes keep an idle disk busy.** Resting between them changed no median by more than 0.15 s. Under any load the log is busy anyway.
- **The quicker start had a bug.** Its first form did not wait for a *damaged* identity file either. A second power loss 10 ms later then found that damage beside a torn write, and the disk gave up its id (seed 41271284).

## Left failing

| Kind | Arithmetic, in syncs of 0.8 s |
|---|---|
| A needed node starts with five disk stores | 3 for the log, 2 for the identity file and 2 for each store, all but the log's on one lane: 13 s passed before the first registration in seed 41188123. An appointment, the opening entry and a write follow. A real RocksDB is unlikely to open with fewer, so we left its model alone. |
| The last machine restarts, and must go on alone | 5 s to start and register, 2 for the appointment, rule 1's 8 s, and 2 for the proposal and the write (seed 41176041). |
| A stand-in after a `recover` | Its flush of erasures queues behind checkpoints and copies, and the primary drops it after 6.4 s although there is no other. |
| A hung disk among slow ones | It is told apart only after 5 s: see [slow-disks.md](slow-disks.md). |

None of these is proved impossible. Stores that share their syncs, or a wait of 8 s that counts from the write's first attempt, would each remove one.

## The four cases as stories

`SlowHardwareTest` has them, with syncs of 1 s. These are the longest write waits, emulated.

| Case | Wait | |
|---|---|---|
| Nodes with five disk stores lose power | 23 s | Open. Stores that have no checkpoint yet take 12 s. |
| The last machine restarts, and goes on alone | 18 to 20 s | Open. Counting the 8 s from the write's first attempt would let the first machine that returns from a blackout go on alone at once, so we did not. |
| A hung disk among slow ones, beside a dead machine | 19 s | Open. With both backups alive, and syncs of 0.8 s, it took 5 to 8 s. |
| A stand-in after a `recover` | Under 15 s | We could not make it fail. If the managers' disks are as slow, `recover` itself may be refused, or get no answer. We have not traced that. |

Writing them showed that [slow managers passed the leadership round](bugs/slow-managers-pass-the-leadership-round.md).

Two loads are more than the hardware carries. An emulated connection that loses a fifth, with a round trip of 80 ms, echoes 15 KB/s in frames of 1.5 KB (`NetworkTest`), where 250 requests/s offer 170 KB/s.
One key of a heap service behind a gateway takes a command every 3.2 s while syncs take 0.8 s (`HeapOnSlowDisksTest`), since such a service takes no chains.

A read still waits for the writes that ran before it, so a time-out shorter than a sync gets no answer from a busy partition. Reading the committed rows instead needs a second instance of the service, as the first may have cached what is not committed.
