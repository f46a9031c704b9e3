# Messages between keys

**Problem.** A write cannot span keys, so a sender had to fan a group's message out itself. In five kills that lost 613 deliveries, or with retries doubled 4,000.
A relay of one's own works, but polls, and cannot run in the emulator.

**Rule.** As for [timers](keyed-foundation.md): rows, and commands that the primary logs. The log, takeover and recovery are unchanged.

Unless a figure is given, an option was weighed on paper and not built.

## What the receiver remembers

| Option | Why not |
|---|---|
| Request ids | They are forgotten after minutes, and an outage may last for days. |
| A mark for each pair of keys | A cold row for every delivery, and a row for good for each pair that ever talked: about 240 GB for 60 million users with 100 contacts. |
| **A mark for each pair of partitions** | Chosen. There are never more of them than pairs of keys, and short-lived keys leak none. |

The objection to partitions' marks was that they would not survive a split. On paper they can: both halves of a target inherit its marks, and each half of a source starts from its parent's. Nothing splits yet. Each backlog's row says for how many partitions its target was numbered.

A shared mark would let one key hold up its partition's other keys. So a message that cannot run is taken all the same, and becomes a timer of its key under a name that no service can give. Putting off, failing, listing and retrying are then the timers' own code.
Later messages from that sender queue behind one that is put off, and take its due time. With a time of their own, a steady sender would keep the queue from ever emptying. A count in one hot row spares ordinary deliveries the look for such a queue.

An exception now drops a later call, also a timer's. Keeping what it changed, as for a client, would make an operator's retry do that part twice.

## Stamps

A counter would be used again after `recover`, and its messages taken for repeats. Terms rise through that, so a stamp is a term, an index and an ordinal. But a restored cluster's terms start low.
A generation in a row of the sender was the first plan. A partition that is recovered empty would lose that row, and every later message would be swallowed. So the restore instead marks each stored stamp as older, and new ones need no row.

## The outbox

One row holds what one write sends to one partition. The primary takes the rows from its own log as they are made, and reads the store only after a failover or behind a backlog.
One log for all targets would cost a single row for each write. But a dead target would pin it, and a new primary would have to send all of it again.

The limit is for each target, since a shared one would let a dead target refuse everyone's writes. It is counted in a row. Counting in the primary's memory saves a read and two writes, but a new primary would have to scan the whole backlog first.

Settled messages are not kept to mend a `recover` of their target. That write was given up by consent like any other, and running it again would double whatever it had sent on.

## The way between nodes

| Option | Why not |
|---|---|
| A client in each node | 16 million connections among 4,000 nodes. |
| A few couriers | Their connections grow with the fleet, they carry everything, and they are one more thing to run. |
| The links between peers | Nothing makes that graph connected, and no node knows it. |
| **A de Bruijn graph over the nodes, of degree 64** | Chosen. Direct up to 64 nodes, and two hops up to 4,096. The sender writes the path, so a node that passes mail on keeps nothing. |

Batches may be lost, and only their ends retry. A silent target's members are asked who leads, as a client would. Such a probe also tries a random detour, which goes round a cut or a dead node on the path.

## Backups

Partitions are saved at different moments, so a message may be in both ends or in neither. Each delivery names the sender's commit point, and each settlement the target's. A restore moves cuts back until none is crossed.
Any one instant satisfies that, so a backup with an outbox archives until a moment after its last partition was saved, and only then replaces the old one.

`restore --at` pauses timers. Turning only the overdue ones into failed calls was the alternative. But one that is due a minute later deletes the same rows, and "overdue" would differ between two runs of a resumed restore.

## Speed

The aims were deliveries at half the peak of appends, and a p99 of 100 ms for a group of 1,000 and for timers. At e02905ee, with four clusters on one disk, deliveries were 0.35 to 0.63 of appends, the p99 of a group 388 to 941 ms, and that of timers 139 to 1,684 ms.
With 24 partitions in place of 225, deliveries were 69,000, 96,000 and 75,000 a second. So a parcel's cost matters little, and a delivery's own is the limit.

On a busy machine, the worker took about 28 us for a delivery on all replicas, and 14 for an append. Reading the mark was 17% of its samples, since that searches the writes that are not yet applied.
Remembering marks made that 10%. Writing the mark last, so that backups fetch the target's rows ahead, made it 7%. Neither showed in the rate there, which stayed at 43,000 to 50,000 on three shared cores.
Not tried: one entry for a whole batch, which would write one mark and share a group's body. It needs a way to drop one call of an entry.

The plain inbox on the memory store, before and after messages came (236dee81 and 4839cfe1), six runs each side by side: 159,000 to 189,000 writes/s, and 172,000 to 201,000.

## Speed, a second time

Three alternate runs on a quiet machine, with three clusters on one disk. This time no cluster was at its peak while another timed its tail, and that alone took the old commit's tails close to the aims. The [store of runs](store-of-runs.md) came between the two, and the runs cannot tell its part from that of the changes below.

| | 4871a9af | adc60a9c |
|---|---|---|
| Thousand appends a second | 154, 228, 199 | 219, 225, 210 |
| Thousand deliveries, to groups | 108, 123, 98 | 164, 170, 151 |
| The same in pairs | 53, 48, 53 | 60, 64, 53 |
| A group's p99, ms | 105, 91, 78 | 39, 45, 53 |
| After a kill at half of that peak, ms | 408, 513, 536 | 593, 466, 614 |
| Timers' p99, ms | 28, 58, 59 | 6, 7, 12 |

| Change | By itself |
|---|---|
| Deliveries, timers and reads of events wait aside for the disk, and one miss fetches a whole listing | In the emulator, with reads of 30 ms, a call to another partition waited 30 to 65 ms, and now does not. |
| A delivery remembers that no message is put off | That look was a tenth of the worker's samples. |
| No group is guessed for a command without a call | The guess threw an exception: 5% of the worker's samples with timers. |
| Timers start in many small rounds, partitions that are behind have their own line, and a round waits for no commit | With 7,200 partitions and 15,000 timers a second on three busy cores, the p99 fell from 14.9 s to 0.7 s. Four rounds a millisecond had given a busy partition 32 timers in 600 ms. The benchmark's 225 partitions hid that. |
| A batch follows a new route at once, and a node that has been silent gets 30 ms, not 200 | Shown in the emulator. The time after a kill did not fall, though its load is now half as high again. |
| Fewer probes while thousands of partitions are searched for | Nothing that three busy runs could show (0.6 to 1.5 s against 0.8 to 1.0), and a long outage would slow other searches. It is reverted: see "Space out probes" in the history. |

One entry for a batch was not built. With 225 partitions a group's batch has four messages, and with a fleet's partitions one. The profile's largest parts are rows and the service's own call, which it would keep.
Pairs stay at 0.27 of appends, where two writes allow 0.5. Each pays for a parcel's row and a backlog's, put and deleted.

## What went wrong

- Exploration shrinks the degree to 2 on some seeds. On one of 215, a paused node lay on every path and every detour. One round of probes in 16 now dials the primary itself.
- A full backlog at first always refused as overloaded. Three of some 450 explored runs then had reads that waited for over 15 s: a client retries its oldest calls first, so four such writes kept all others from that partition for the whole outage.
  A refusal that concerns only its own call would need a new status, which released clients lack. Always dropping would turn a flood into errors where it should slow down. So it drops only once the backlog has stood still for 3 s.
- A heap partition that had not yet passed to a new version answered a timer's unknown method as a dropped call, but after its claim. That timer was lost. It is now put off.
- While callers queued, due work started one partition in 10 ms. With 75 partitions every timer could wait 750 ms, however few there were. The pause now follows the commands that were logged.
- The checker's false alarm after a `recover` came from taking, of two runs of one request, that of the higher term. It now takes the one in the surviving history. Its three seeds pass on 041f1554 with that change alone.
