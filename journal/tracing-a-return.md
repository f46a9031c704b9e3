# What writes wait for when a zone leaves and returns

## The problem

Nine nodes of one core run at 57% of their peak, and are stopped in bursts as by a busy host. One at a time also loses 20 to 60% of its time for some seconds. A zone is killed for 10 s. With one seed, waits had climbed to 1.8 to 4.2 s some seconds after the return, and nobody had traced that.

**The limit** is set by the stops. One lasts up to 300 ms, and two that follow each other cost 440 to 470 ms in runs where no node had a queue. A node that keeps up adds nothing to that, since it answers in order. So each longer wait means that some node did not keep up.

## Method

A patch that is not in the tree printed each node's roles, calls and queue twice a second, and each step of each takeover. The client printed the attempts of every write over 450 ms. A script read each thread's time from the kernel, and the JVM logged what it compiled. The runs had 12 cores of a busy machine.

We never saw more than 1.8 s, in eight runs of the old build. So the waits of 4 s were not traced, and only those of 1 to 1.2 s were.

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
| In a larger fleet, a learner hardly gains on the log's end. | [Batches grow.](catching-up-on-a-busy-log.md) | From never to half the absence, in a test of the log. Nine nodes do not take that path. |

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
