# A dense node leaves and returns

## The problem

Three nodes hold 7,200 partitions. A pause or a planned stop soon after another node's restart made writes wait [4 to 7 s](bugs/second-fault-meets-a-slow-return.md). A return by itself cost up to 0.7 s, and under load the node was not a member 20 s later.

A profile of the ten seconds after a registration, with 30 s missed at 20,000 requests/s. It is from a busy machine, in ms of processor time:

| | A survivor | The node that returns |
|---|---|---|
| The optimizing compiler | 2,330 | 3,260 |
| Reading the log, on its own thread | 610 | 700 |
| Choosing and decoding what was read | 360 | 1,130 |
| Taking configurations | 150 | 130 |

Every partition's entries lie between those of all the others. With 512 partitions in a pass, a primary read its log 7 to 14 times, and the node's own replay did worse.

## What was chosen

1. **Each partition has a turn** (`Stagger`). A leave takes 6 s, and naming the learners 1.4 s, as does admitting them. The turn follows from the partition's number, so it needs no state, and it is a rule of the review, not a schedule of reviews. Whatever writes wait for has no turn.
2. **A crowd reads the log once** (`ReadTurns`). From 32 partitions on, all read the same stretch of up to 24 MB, the oldest first. The same serves a peer's catch-up and a node's replay. A few that writes wait for go ahead of it.
3. **A stretch is cheap and comes in slices** (`Gather`, `Excerpt`). No section has an object while the disk is read. Each turn of the loop hands out 384 KB more than the log grew, or 6 MB if writes wait.
4. **It rests while the primary's writes wait over 50 ms,** but covers at least one and a half times what is logged.
5. **A learner that is not ready costs a write nothing.** Each ack used to work out a whole proposal, which took 5% of the loop.
6. **A stand-in's replay gives way,** as a learner's did, so that it cannot fill the store's queue.

## What each gave

In the emulator, longest write wait in ms:

| Change | Case | Before | After |
|---|---|---|---|
| 1 | `SecondFaultTest`, a planned stop | 1,488 | 138 |
| 2 | `SecondFaultTest`, a pause | 5,965 | 1,798 |
| All | A zone of three nodes out of nine returns; 21,600 partitions, 15,000 requests/s | 103 | 35 |

Both of the first rows had changes 1, 2 and 6. The zone was whole 1.5 s later than before. Change 2 cut the reading thread's time from 610 ms to about 60. Changes 3 to 6 were not timed by themselves.

On an idle machine of 32 cores, with nodes of two cores and every answer checked. One run each, of 4988d21c and of ea137aae, which has changes 1, 2 and 6:

| | Before | After |
|---|---|---|
| Nine nodes at 90,000 requests/s: a planned stop; the return | 108; 248 | 53; 200 |
| Three nodes at 100,000 requests/s: the same | 620; 689 | 269; 449 |

With all changes (ae462329) there is one such run, on three nodes at 70,000 requests/s. The stop cost 96 ms and the return 203, where an ordinary second has 69. The node was up 4 s after its start, and whole after 12.

The rest are single runs on a busy machine, with nodes of one core. At 44,000 requests/s, a return after 22 to 30 s cost 345, 760 and 1,020 ms, and the node was whole 14 to 16 s after it was up. Before, it cost 957, and was not whole after 21 s.
With the options of `bin/failover.options`, a planned stop there cost 1,608 ms and the return 612. At 20,000 requests/s, a pause 17 s after another node's start **still cost 4,691 ms**, and a planned stop 17 s after that pause 313.

## What it costs

Learners are all named before their entries are sent. So a second fault in the first 2 s, with a small backlog, waits longer: 1,362 ms against 878 in the emulator, when naming took 2.1 s.

## What did not work

| Option | Result |
|---|---|
| Changes 1, 2 and 6 with stretches of 4 MB, each answered in one turn (ea137aae) | At 100,000 requests/s a return after 30 s cost 3,014 ms, against 628 before. The survivors had less to spare than the stream took. The old catch-up had been too slow to hurt. |
| Admission over 2 s for 1,500 partitions | A node of 3,000 was whole later than `ManyPartitionsTest` allows. |
| A stopping node waits 14 s, not 10 | The emulator's check of a planned stop allows no more. |
| No uncommon traps; the optimizing compiler at nice 19 | 850 and 1,194 ms for a return that cost 449 without, one run each on ea137aae, whose stream was the larger cost. |
| Admitting a node whose log is whole, while it still replays | Not built. Writes would wait for its busiest seconds, and it could be given roles that it cannot serve. |

## Wrong guesses

- That partitions did not serve while a leaving member waited. They did. The status counts a partition as serving only once its primary has reported.
- That the 7,200 configurations were the cost of a return. They take 20 us each. But the first learner takes branches that the compiled write path lacks, and so does the first admission.

## What is left

- **The compiler.** It takes a third of a one-core survivor for 3 s at each of those two moments. With it at nice 10 from the end of the warm-up, a return cost 179 and 159 ms, where the three runs above cost 345 to 1,020. The first of the two ended before the admission.
  A node that lowers it by itself (e465bf70) gave 423 in one run. That is not taken: a priority cannot be raised again, the cost at peak is not measured, and `bin/failover.options` came meanwhile.
- **A sudden second fault.** In the run of 4,691 ms the first stand-ins were admitted within 1.4 s. The one member left then took 3.5 s more to take over 3,600 partitions and admit the rest, on one core.
- **The replay.** The node applies all since its last checkpoint, and then all that it missed, in cold code. It starts only once its primaries have reached it, and could start 2 s sooner from the commit points in its own log.
- **The start** takes 3 to 4 s. A fixed heap's first touch can add as much again on a virtual machine.
