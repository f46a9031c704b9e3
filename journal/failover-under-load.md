# A failover at 70% of peak

## The problem

At light load a silent node costs little more than the 700 ms of suspicion. With three nodes at 70% of peak it cost 1,359 ms, and nobody knew why.
Every partition stalls there, so some 150,000 writes are waiting when the new primaries start.

## The timeline

We logged each step with the machine's monotonic clock, together with every JVM's pauses and each thread's time on a core and waiting for one.
Times are ms after the first complaint, which comes 700 ms into the silence. Both columns are one run at 176,000 writes/s, on a virtual machine of
8 cores, of which two serve the load and all three managers.

| Step | Before | After |
|---|---|---|
| The last of four complaints | 32 | 3 |
| Verdicts | 29 to 132 | 17 to 33 |
| Committed and pushed | 224 to 267 | 28 to 56 |
| New primaries serve | 343 to 444 | 68 to 121 |
| The client's first answer | 281 | 80 |
| The write that waited longest is answered | 803 | 265 |
| **Its wait** | **1,501** | **888** |

The grace is over before anyone complains, and the fence is one round trip. Five things made up the rest.

1. **The client sent its backlog one partition after another.** The last partition's oldest write waited for nearly everyone else's newest. The surviving
   primaries had also been filled with 700 ms of writes, which went first. Now each link sends oldest first whatever the partition, with a limited number at the node,
   and a partition that has answered nothing for 40 ms is sent next to nothing more.
2. **The optimizing compiler took one of a node's two cores for over a second.** A failover takes branches that were never taken, which throws away a few very large
   compiled methods. The slower code mattered little, with a tenth to a fifth of the loops' samples. The harm was that the loops waited for a core as long as they ran.
3. **The load generator paused for 100 to 265 ms** to copy the backlog into a heap that was growing. That counts as waiting, as it would in an application. Its heap is now fixed in `checks/bench/variations`.
4. **Complaints were rounded up to ticks,** so they came up to 50 ms late and apart, and the managers wait for the second.
5. **The managers ran their failover code for the first time.** [manager-at-scale.md](manager-at-scale.md) has the managers' side.

## The compiler

Two runs each, in turn, with a fixed heap for the load. The compiler's time is one node's, in the 1.5 s after the complaint.

| Options for the servers | Compiler, ms | Longest wait, ms |
|---|---|---|
| None | 1,052 and 949 | 1,152 and 1,096 |
| Compiler threads at nice 19 | 1,167 and 1,221 | 975 and 929 |
| No uncommon traps | 1,067 and 557 | 1,048 and 888 |
| **Less inlining** (`FreqInlineSize=100`, `InlineSmallCode=600`, `MaxInlineLevel=8`) | 485 and 408 | 933 and 889 |

Less inlining removes the work instead of moving it, and also shortens the warm-up. `bin/server.options` has the values that were kept.

## How many calls to have at a node

Order can only be kept in the client, so the window should be small. A node must never run dry, so it should be large.

| Window for each link | What the timelines showed |
|---|---|
| 4,096 calls | Too large. It held 400 ms of a link's backlog, so partitions that were ready 50 ms later queued behind it: 1,214 and 1,452 ms. |
| From 512, growing while answers take under 25 ms more than the quickest | In order, but too small. Waits for a core looked like a queue, the window stayed at its floor, and the backlog did not shrink: 1,037 to 1,936 ms, and over 5 s in three runs that had not yet worked off their cold start. |
| From 1,024 with 60 ms; from 2,048 with 100 ms; from 512 up to 4,096 regardless | 1,252 and 1,133; 957 and 1,801; 1,242 and 1,355. The two machines disagreed by more than the options did. |
| **From 1,024 with 80 ms** | Chosen as the middle of those. The compiler's table was measured with it. |

Calls of stalled partitions do not count against the window, or one dead backup would hold up every healthy partition on the node.

## A killed process

A refused connection is noticed at once, yet a kill cost 600 ms. That was the grace. It cannot be skipped, since a firewall also refuses connections, and the primary behind it
may still be reading. But a lapsed lease only makes a read wait for one round, so the lease can be as short as heartbeats allow: it is now 300 ms and the grace 360, where they were 500 and 600.
In the emulator a kill went from 588 to 314 ms. What remains is the 300 ms for which peers hold back, so that the last survivors of a cluster that is being killed do not shrink their partitions.

## Old against new

`checks/bench/variations`, in turn, on the 8-core machine, both with the load's heap fixed. Each side ran at 70% of its own peak: 216,000 writes/s for the release, and 243,000 for commit 0281dd5
with less inlining. These runs include the paused node's return.

| Longest write wait, ms | The release | 0281dd5 |
|---|---|---|
| Silent | 3,226; 1,758; 1,452 | 1,500; 1,027; 825 |
| Killed | 843; 827 | 552; 517 |

The peak then rose to 410,000 on that machine, and with it the backlog. Five runs gave 1,069, 1,086, 1,174, 1,218 and 1,293 ms. The nodes served again 82 to 117 ms after the complaint in the three that
we read, and in one of those the load generator, on two cores with the managers, paused for 122 ms just then. With six cores for it and a peak of 578,000, one run gave 933 ms.
A young generation of 24 MB for the load, in turn with the usual 96, changed nothing: 1,287, 1,186 and 1,150 ms against 1,510, 1,059 and 971.

**What is left is 700 ms of suspicion, about 100 ms to reconfigure, and the clients' pauses and lack of cores.** On the small machine that still breaks 1.2 s in some runs.

## In return

An hour at 90% of peak caused no reconfiguration: `checks/bench/typed/run async:2560:30 async:2560:30 paced:90:3600` at commit a616c91, on the 8-core machine. It offered 243,415 writes/s against a peak of 270,462,
and checked 890,724,293 ids. The p99 was 27 ms, and the longest wait 466 ms, in the first minute. The hour was not repeated once the peak had risen.
It uses the typed benchmark because a drill's history of an hour would not fit in memory.

## What did not work

**Rehearsing a failover in the emulator as each server starts,** to load and compile that code. It took 3 to 12 s of a busy machine, caused false complaints, and gave 1,373 ms
(1,180 with only the managers) against 1,119 without.

## Wrong guesses

- That the first timeline was typical. In it the managers took 345 ms from verdict to push, and the nodes 270 ms to serve. On the same machine a few minutes later the old code took 195 and under 180.
  We think that a new virtual machine is slow to touch its memory for the first time.
- That slow code after deoptimization was the compiler's cost. It was the compiler's own thread.
