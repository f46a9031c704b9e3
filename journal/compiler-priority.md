# The compiler gives way after the first failure

## The problem

Even with [the options that keep compiled code](compiled-code-in-a-failover.md), a survivor's optimizing compiler took 30 to 60% of a core for the second after a verdict. Its log showed only 2 methods thrown away, and about 40 new ones.
They were small helpers that a backlog's calls, or thousands of configurations, had carried over the threshold. Higher thresholds only choose other ones.

On two cores the loop, the worker and the compiler then share. The longest wait was that of a write due 60 to 160 ms *after* the fault, so the survivors were falling further behind while they worked off the backlog.

## Options

| Option | |
|---|---|
| A low priority from the start | [Rejected before](compiled-code-in-a-failover.md#options): a busy node that is cold stays cold. That would hit every return. |
| A low priority for a few seconds | A process without privileges cannot raise it again. |
| Excluding a failover's methods from that compiler | The list would go stale, and many are the JDK's. Not built. |
| Keeping the compiler off the loop's core | That can be undone, but on two cores it then halves the worker. Not built. |
| The idle scheduling class | A compiler that holds a lock, or has yet to reach a safepoint, could stop the node for as long as any other process runs. Not built. |
| **Niceness 12 from the node's first complaint on** | Nothing changes without a failure, and a node that returns is a new process. |

A node's first 15 s are left out. So are nodes that `cluster up` starts on shared cores. Java 17 cannot make the call, so the node runs `renice` once, while the managers are still deciding.

## What it gave

Drills of `checks/bench/failovers many-users` on 7d456bfd at 80,000 requests/s, on a virtual machine of 32 cores, with every answer checked. A script lowered the priority a second before the fault. One run each; longest write wait, in ms:

| | Before | With it |
|---|---|---|
| Kill, side by side | 358 | 271 |
| Power loss, side by side; the first with a profiler | 522 | 449 |
| The same on tmpfs, beside a third cluster at its peak; the load's compiler lowered too | 660 | 644 |
| Power loss with the leader | 923 | 463 |
| Pause | 933 | 622 |
| Hung disk | 1,010 | 739 |

The last three rows overstate the gain. Their runs without it were the machine's first, and were slower before the fault too. The first three suggest about an eighth.
Two pairs on a busy machine, with nodes of one core, gave 757 against 468 and 568 against 792, which says nothing.

The price is that a node which has seen a failure, and then has no idle time, compiles new hot code more slowly. That was not measured.
It may add to the [long waits beside a survivor that is 18 s old](after-detection.md#wrong-guesses), which is just past the 15 s. The next thing to time is a rule that goes by the calls that a node has served, and not by its age.

## Beside a survivor that has just restarted

A power loss 18 s after another node's return costs three nodes 1 to 2 s. We suspected this change, since that survivor is still cold when its priority falls. Three pairs of drills ran side by side on 60ea5440, at 88,000 requests/s, with every answer checked:

| Longest write wait, ms | Niceness 0 | Niceness 12 |
|---|---|---|
| The first fault, a kill | 402, 333, 287 | 314, 385, 232 |
| The power loss after the return | 1,327, 2,450, 1,022 | 1,695, 1,109, 922 |

So the long wait is there without it too, and its gain is within the noise. The managers have decided by 0.4 s in all six, and the survivors then take 0.6 to 1.7 s over the configurations.

## Withdrawn

The gain was within the noise, and starting its thread [ended nodes](bugs/thread-limit-ends-nodes.md) that were at their limit of tasks. A node no longer changes any priority.

## Taken up again, for a zone's return

The runs above were of nodes with two cores, and of the first second of a fault. [A trace of a return](tracing-a-return.md) on nodes of one core showed more to gain. The optimizing compiler took 15 to 27% of each survivor while it fed the catch-up, and 40% of each returned node for 25 s.
Those nodes had no idle time, so the backlog of any stop stayed.

Four clusters of six nodes ran side by side on an idle machine of 32 cores, at 57% of their mean peak, through a zone's loss and return under noise. A script lowered the priority on all nodes after the warm-up, and on the returning ones at their start. **Answers were not checked.**

| Niceness | The longest wait from the return on, in s, for six seeds | p99 of the phase, ms | Whole after, s |
|---|---|---|---|
| 0 | 1.0; 0.9; 1.6; 1.8; 0.6; 0.8 | 291 to 541 | 14 to 22 |
| **5** | 0.8; 0.4; 0.4; 1.0; 0.4; 0.7 | 209 to 311 | 15 to 22 |
| 10 | 0.4; 0.5; 0.7; 1.0; 0.7; 1.3 | 219 to 356 | 17, 24, and four not within 26 |
| 19 | 0.4; 0.4; 0.6; 0.8; 0.5; 0.7 | 179 to 307 | None within 26 |

The last row looks good only because the zone never rejoined. Five steps won on every seed, and made the zone whole 1 s later in the median. The loss itself showed no gain, and on one seed cost 1.0 s against 0.4.

So `CompilerPriority` is back, with three differences:

- It lowers by 5, where it had lowered by 12.
- It acts at the first configuration that lacks a member, so it covers the node that returns. A new cluster still warms up at full priority.
- Its thread starts with the node, and a `renice` that cannot start costs nothing but the gain.

The JVM's own `CompilerThreadPriority` was not tried. It applies from the start, and to the quick compiler too, which a cold node needs most. Nor was a larger step for survivors alone, whose compilers still take 15 to 20% for the three seconds of a catch-up.
