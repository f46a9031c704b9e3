# A failover among thousands of partitions

## The problem

Nine nodes hold 21,600 partitions, so one failure changes 7,200. A kill cost 1.0 to 1.7 s, of which 0.27 was detection. The floor from a verdict to the first commit is about 20 ms.

Profiles of the second after a verdict showed where the rest went. They come from a busy machine, so they give processor time and no waits.

| Where | What |
|---|---|
| The leader | Four batches of 2,000 reviews took 50 to 70 ms each. It decided the next batch before it pushed the last. |
| The leader | The balancer began a second later, and its scans took 216 ms of the loop. Page faults in a growing heap took 85. |
| A survivor | About 60 us for each configuration, in the order of the partitions' numbers, 128 a turn. A quarter of the loop went on reflective calls in codecs. |
| A survivor | Every partition then raised its floor, which is the same work again, in the midst of the backlog. |
| Everywhere | The compilers took as much time as the loops. |

## What was chosen

Configurations stay per partition, and the [recovery rules](../docs/recovery-rules.md#rules) are unchanged, so the model is too.

1. **One review for a cohort** (`Cohorts`). Partitions with nothing under way, and the same members and primary, share the outcome of the ordinary rules. Only the successor is chosen for each.
   Takeovers are one batch and drops the next, so nodes start on the longer job while the leader decides the rest.
2. **A node takes configurations by urgency** (`Deliveries`). Takeovers and primaries with waiting calls go first, for 15 ms a turn. Any other is taken when a call or a peer turns to its partition, or at leisure from 0.3 s on.
   The node claims a version only when it has taken everything through it, so to the protocol the queue is a slow link.
3. **Floors rise afterwards,** at 1,600 a second for each node, and the balancer waits 4 s.
4. **A takeover takes one round trip.** The opening entry follows the fence at once, on condition that the member's log ends in the same entry. If not, the member ignores it and the old way follows.
5. **Less cold work.** Codecs read fields, the two messages that carry a configuration have written codecs, and a complaint links no lambdas.
6. **Managers that `cluster up` starts** get a fixed heap from 2,000 partitions, and only the quick compiler below 30,000.
7. **A return.** 512 partitions share a pass over the log, where 64 did. A learner is admitted once its node has caught up on the others, so writes do not wait for a node that is busy.

## What it gave

`checks/bench/failovers fleet kill --preload 0` at 90,000 requests/s, on an idle machine of 32 cores, with every answer checked. Each pair of rows was timed in turn. Longest write wait, in ms:

| Build | The kill | The return |
|---|---|---|
| Before (b4de9289) | 1,340; 1,652; 1,037 | 364; 263; 195 |
| 1 without the two batches, 2, 3, and codecs that read fields (7daff8a5) | 856; 847; 818 | 271; 275; 308 |
| All but the quick compiler, with [obituaries](obituaries.md) (436d5081) | 907; 525; 591 | 452; 290; 450 |
| And the quick compiler (e47b9729) | 519; 390; 377 | 425; 244; 334 |

The host took an eighth of the processor time during the run of 907 ms, and less in each later run, which favours the last row. Only its change was timed by itself.
An ordinary second of these runs already has a wait of 70 to 160 ms.

In the last run the verdict came at 43 ms, decisions from 67 to 117, the nodes applied them from 81 to 258, and first commits came from 134 to 289.

**A return has not become cheaper for writes.** A node that was away for 30 s was whole 12 s after it registered, against 19 s. That is one run each, with 7,200 partitions and 8,000 requests/s on four cores of a busy machine.
In the faster run the cold node was also judged stalled once.

## What was not chosen

| Option | Why not |
|---|---|
| One rule in the log, from which every node derives its configurations | It would save the 20 to 70 ms between the verdict and the push. But each node's base must equal the leader's, and the nodes' share, which is larger, stays. Not built. |
| One configuration and one log for each copyset | It removes the nodes' share too, and is the way to the floor. It changes the log, the copies and every recovery rule. Not built. |
| Not telling backups of a drop until later | A backup must store a configuration before it acknowledges under it. |
| No uncommon traps, or later optimizing, on the nodes | One run each showed no gain. Later optimizing halved that compiler's time, and the loop took more. |

## Wrong guesses

- That decisions took 1.2 s. Those were the balancer's handovers, which the timeline counted.
- That a review has no effect but its outcome. It also notes whom it waits for. Partitions that shared only an appointment missed the answer, and dropped their member 200 a batch. They now wait with the one that was reviewed.
- That 40 ms is long enough to wait for a member's sign of life. With a verdict on the first complaint, a slow member lost all the new roles to the other. Commits need it anyway, so the wait is 150 ms.
- That a first layout needs no slices. It took slow nodes over a second, and the leader replaced up to 2,000 primaries that it could not reach.

## What is left

A survivor still spends about 200 ms on its urgent partitions and on its peers' and clients' messages, in code that the failure has deoptimized. Each partition still changes four or five times for a failure and a return.
