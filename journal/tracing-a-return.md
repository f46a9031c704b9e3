# What writes wait for when a zone leaves and returns

## The problem

Nine nodes of one core run at 57% of their peak, and are stopped in bursts as by a busy host. One at a time also loses 20 to 60% of its time for some seconds. A zone is killed for 10 s. With one seed, waits had climbed to 1.8 to 4.2 s some seconds after the return, and nobody had traced that.

**The limit** is set by the stops. One lasts up to 300 ms, and two that follow each other cost 440 to 470 ms in runs where no node had a queue. A node that keeps up adds nothing to that, since it answers in order. So each longer wait means that some node did not keep up.

## Method

A patch that is not in the tree printed each node's roles, calls and queue twice a second, and each step of each takeover. The client printed the attempts of every write over 450 ms. A script read each thread's time from the kernel, and the JVM logged what it compiled. The runs had 12 cores of a busy machine.

We never saw more than 1.8 s, in eight runs of the old build, six of them on six nodes. So the waits of 4 s were not traced, and only those of 1 to 1.2 s were.

## A return, on the old build

| Seconds after the restart | The node that returns | A survivor | Longest wait, ms |
|---|---|---|---|
| 0 to 4 | Touches its heap, and loads classes | 55 to 80% busy | That of the stops |
| 4 to 6 | Reads 450 MB of its log | The same | The same |
| 6 to 10 | Is sent a million entries. Its compilers take over 40%. | 90 to 100% busy. Feeding takes 12%, and **compiling the code that feeds 15 to 27%.** | 520 to 1,030, where a stop meets that |
| 10 to 14 | Applies 300,000 entries a second | As before | That of the stops |
| 14 to 16 | Joins nearly all partitions in one second, and gets its first primaries | Has three copies to feed again | 1,130 to 1,240 |
| 16 to 30 | Has no idle time, since **its compiler takes 40%** | | Up to 680 after a stop |

The loss cost 700 to 1,000 ms, nearly always at the survivor that was losing half its time just then. It was given 40 more primaries like any other.

## What was changed

| Cause | Change | By itself |
|---|---|---|
| The compiler takes the time in which a backlog would be worked off. | [It gives way.](compiler-priority.md#taken-up-again-for-a-zones-return) | After the return, 0.6 to 1.8 s fell to 0.4 to 1.0. |
| A failover's backlog is let through by the turn, and a slow node has few turns. | [Turns double.](oldest-first.md#turns-that-are-long-for-other-reasons) | No shorter longest wait was shown. |
| In a larger fleet, a learner hardly gains on the log's end. | [Batches grow.](catching-up-on-a-busy-log.md) | From never to half the absence, in a test of the log. Nine nodes take that path only where a survivor leads few partitions. |

## Where it stands

**Neither target was met:** 0.6 s under noise, and 0.4 s for nine nodes of two cores at 400,000 calls/s. The builds hold other changes of the same day too. No run had the old build beside it.

| Noise, as longest wait in ms | Seed | Until the restart | After it | Whole after, s | The real host took | Checked |
|---|---|---|---|---|---|---|
| The old build, on a busy machine | 7311 | 834 | 1,127 | 16 | 0% | Yes |
| The same | 7311 | 899 | 1,240 | 17 | 0% | No |
| fddd801af, there | 7311 | 998 | 474 | 18 | 0% | No |
| The same | 7312 | 867 | 466 | 20 | 0% | No |
| df865adcf, there | 7311 | **1,428** | **1,323** | 21 | 0% | Yes |
| The same | 8101, not tuned on | 437 | 432 | 23 | 0% | Yes |
| ab61193c1, on a machine of its own | 7311 | 959 | 1,066 | 15 | 8% | Yes |
| The same | 8201, not tuned on | 628 | 1,140 | 17 | 7% | Yes |
| The same | 8202; 8203 | 651; 1,219 | 2,855; 2,939 | 23; 24 | 49%; 46% | Yes |

None of the last six was traced. In the run of 1,428 ms the peak had been measured at 359,000 calls/s, where 274,000 to 430,000 were seen on that machine, so its load may have been well over 57%. In the two at 7 and 8%, the long waits after the restart came while the new processes were still starting.

The nodes of two cores ran twice on ab61193c1, with no wrong answer, on a machine whose host kept its cores waiting for 8 to 9% of the time. One run was seconds behind before the fault, and reached 20.5 s. The other waited 1,611 ms before the fault, **500 at the loss and 1,007 at the return.**

## What stands in the way

**The slow primary.** With the compiler lowered, nearly every write over 600 ms that we followed had waited at a node that was losing 35 to 60% of its time. Such a node had no slack, so a zone's primaries, its learners or their admission tipped it over. It shed at a queue of 200 to 340 ms, and the handover added 250 to 330. That is a matter of [who leads](one-rule-for-slow-machines.md).

**A power loss near the peak.** Three nodes of two cores at 133,000 calls/s waited 461 ms in one traced run, and 202 at the return:

| Step | ms after the loss |
|---|---|
| Detected | 265 |
| Decided | 295 |
| The oldest call is at the successor | 305 |
| The new primaries serve | 320 to 355 |
| The oldest call is answered | 453 |

For 350 ms after the decision the survivors answered less than was offered. A loop waited for a core about as long as it ran, beside two workers, merges and both compilers. Lower priorities for merges and workers were prepared, but the machine was too busy for their runs to say anything.

## Wrong guesses

- That learners joined too early, one by one, while their node was still replaying. A crowd passes over the log together, so nearly all become ready in the same second.
- That the survivors' code was thrown away at the return. Hardly any was. The compiler worked on what was new, and much of that was the JDK's sort of the sections' places.
- That the restarted manager, which takes a core for two seconds beside the load, had a part. No long wait fell in those seconds.
