# A few partitions catch up on a busy log

## The problem

On 18 machines, a zone that had been cut off for 15 s still lacked 625 of 1,350 replicas 17 s after it was back, and the count had stopped falling. Its nodes were warm. A rack was not whole 30 s after its restart, so the next fault was a double one. In one such fault a partition answered nothing for 28 s.

Nine nodes on one machine never showed it. There a primary has over 32 partitions for each peer, and such a [crowd](leaving-and-returning.md) passes over the log in stretches of up to 24 MB.
In a larger fleet it has about 20, and with streams two or three. Each of those reads a batch of its own, and waits for the ack before the next.

A batch was limited to 256 KB, but also to **4 MB of the shared log**. For one partition of 225 that is 18 KB. A node of that fleet logs an estimated 40 to 50 MB a second, and a round trip under load took 50 to 100 ms. So a learner went about as fast as the log's end ran away from it.
This comes from reading and arithmetic. The fleet's logs do not show a catch-up's position.

## The limit

A learner that goes *k* times as fast as the log grows needs 1 / (*k* − 1) of its absence. The survivors pay for *k*, just when they have least to spare. The disk would allow about 5, since the log is written past the page cache and must be read back.

## What was chosen

A reader that is over 4 MB behind gets a batch that would have covered three times the log's growth during its last one. The window of the log grows with the batch, up to 24 MB, and so does what may be under way. Peers still share one pass. Answers come 2 MB at a time.

`ReplicaTest` has a real log that grows by 6 MB in each round trip, and readers that have missed 20 trips. These are the trips that they need:

| | 15 of 225 partitions | 2 of 32 streams | 1 of 16 |
|---|---|---|---|
| Before | Not within 100 | Not within 100 | Not within 100 |
| Batches limited only by their bytes | 12 | 9 | 9 |
| A window that begins at its largest | 13 | 11 | 11 |
| **A window that grows** | 15 | 13 | 12 |

A node's own replay had the same steps of 4 MB, and two more faults. A primary that was still filling applied its backlog only in spare time. And a member's entries waited until the learners' crowd had come all the way to their place in the log.
Now a primary never replays at leisure, and a stretch begins with the readers that a partition counts on. These three are our reading of the 28 s, **which was not reproduced.**

## What was not chosen

| Option | Why not |
|---|---|
| Batches limited only by their bytes | Built, and a little quicker in the test, whose disk is quick. Each partition then reads its own sections of 2 or 3 KB, one after another. At 0.3 ms a read that is 10 MB a second, which is less than a zone's live writes. |
| Beginning with the largest batch | It was in the tree for 45 minutes. In `BalanceByWaitTest`, where the log had stopped growing and the disks write 20 MB a second, the catch-up stood still for seconds at a time and did not end in 15 s. The peer's disk was probably flooded. Only a node's own replay still begins so. |
| Stretches for the few too | Each peer's stretch is a pass of its own, and passes run in turn. Six peers would get about 24 MB in 0.4 s each, which is no gain. Not built. |
| Several batches in flight for each partition | It needs a window and its accounting in `Follower`. Not built. |

## Wrong guesses

- That the emulator could show it with long round trips in place of a high rate. Its links then fill first: both builds needed over 12 s, and at a higher rate neither kept up with the live writes.
- That only readers over 16 MB behind needed help. They then stayed at that distance, since committed entries are not cached, and some batch must reach the very end.

## What stands in the way

One round trip covers at most 24 MB, so at 50 MB a second a peer that takes 0.5 s to answer never catches up. And a crowd rests down to one and a half times the log's pace while writes take over 40 ms, which on that fleet is always.

That fleet's logs also held only 0.85 to 2.4 GB, a twelfth of the free disk. So learners that were late fell off their end: the seven nodes that we looked at took up to 25 copies or differences each in a run. How much of the wait was due to that, we do not know.
