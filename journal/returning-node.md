# Why a node's return cost seconds

## The problem

On three nodes at 70% of peak, a fault cost 0.65 to 0.8 s, and the node's return 2 to 7 s. We suspected the returned node: that it was admitted or handed primaries while still cold, or that
its lag in applying held back acknowledgements.

## Method

A patch that is not in the tree printed, ten times a second for each loop, its roles, its worker's queue, its refusals, and each thread's time on a core and waiting for one. The client printed every write that
took over 0.5 s, with how much of that it had spent at the node. The set-up was that of `checks/bench/peak-faults`. Timelines come from single runs on 8 cores of a busy machine. Comparisons come from an idle one of 32 cores, running three or four drills at once.

The first timeline settled the suspicion. **The waits began before the returned node was a member of anything, and no request was refused.** It was the two survivors that fell behind. They are
about 85% busy while the third is away, so whatever takes a fifth of a node for three seconds makes a backlog of a second. We found five causes.

## 1. The collector made a backlog feed itself

A pinned node had a heap of 1 GB and a pause goal of 10 ms. Under a backlog, queued work survives collections and pauses exceed the goal, so G1 shrank the young generation to its floor of 44 MB. It then collected ten times a second, for 15 to 25 ms each,
and promoted a fifth of all that was allocated. Collecting and refining took 0.4 to 0.5 of a core, where they had taken 0.1. Sending the catch-up only gave the first push.

A node was killed for 5 s at 78,000 requests/s. Three runs each:

| The nodes' options | Longest wait after the restart, ms | At the kill, ms |
|---|---|---|
| As they were | 1,990; 2,400; 950 | 790; 650; **2,310** |
| **A young generation of 400 MB** | 280; 270; 290 | 740; 870; 650 |
| That, and a goal of 40 ms with more cards left for the pause | 250; 250; 230 | 810; 720; 710 |
| That, and promoting at once | 550; 500; 730 | 1,760; 840; 710 |
| That, and compilers at nice 8 | 230; 390; 270 | 630; 820; 740 |
| Only compilers at nice 8 | 1,550; 720; 2,470 | 720; 810; 900 |
| The parallel collector, with 400 MB young | 160; 430; 410 | 670; 680; 600 |
| Shenandoah | 270; 390; 330 | 920; 950; 730 |

A heap that may grow hides the trap on a large machine: it went to 7 GB, and the floor with it. A goal of 50 ms there gave pauses of up to 88 ms. So the rule in `bin/node.options` is a share of the heap with a cap.

## 2. The client starved a partition's writes

Single writes still waited 2.3 to 4.5 s, at their first attempt, and nearly all of it in the client. A partition that answers no write for a while counts as stalled, and is sent only 16 calls at a time. Its reads pass that limit, since they may not share
the writes' trouble, but they counted towards it, and only an answered write ended the stall. A busy partition whose reads take 100 ms always has more than 16 in flight, so no write was sent until the reads became quick again. The limit now counts writes only.

## 3. One backup got all of the dead node's primaries

In one run the survivors' loops led 75 and 37 partitions, not 56 each. The managers appoint only members that they have just heard, and probe the others. With a verdict on one complaint, they had heard one survivor, and did not wait for the other.
They now wait up to 40 ms for the answer.

## 4. Calls waited behind what nobody waits for

One survivor worked off its backlog at 50,000 writes/s. The other applied those as its backup, with 5 MB queued, and answered nothing of its own for 100 ms at a time. Now applies get one small slice at a time while 384 calls wait.

That alone let the queue fill, and a full queue makes every primary that the node backs up refuse writes: 11,000 refusals in half a second, after which the clients' windows had to grow back from 4. So from three quarters full it is the node's own calls that give way.
A node that is behind thus delays its own partitions, which the managers can [move](shedding-load.md), and not its peers'.

## 5. The survivors idled during the stall

Since [only the primary runs a write](primary-only.md), two thirds of the stalled partitions could run and log their writes while they wait for the failed backup. The client held those back. It now keeps sending a stalled partition's calls as they come, and holds back only a backlog.
In the timelines the calls at a survivor now grow for the whole stall, to 3 to 5 MB, and most are answered in the 100 ms after it.

## What each is worth

Only the first was timed alone. The others were found and checked in timelines, and timed together. With all five, 18 runs over nine kinds of fault had a longest wait of 540 to 900 ms at the fault, and of 70 to 220 ms after its end.
The peak was then 117,000 requests/s. The sitting in [the earlier figures](earlier-figures.md#at-70-of-peak) found a peak a quarter lower, on a host that took 4% of the time. Two alternating pairs of runs on a busy machine could not tell whether the build had a part in that.

An earlier sitting, with the first only, a host that took 7% of the processor time and two cores for the load in place of four, had 5 of 20 runs over 2 s and two of those over 12 s.

## What did not work

| | Result |
|---|---|
| Holding a catch-up back, for up to 5 s, while the primary's worker is behind (f50a5f29) | After the fault's end, 70 to 190 ms with it and 90 to 220 without, in nine runs each. At over 80% of peak it gave 1.9 and 3.9 s in single runs, where a run without gave 1.5: survivors with nothing to spare need the third node soon. Removed. |
| Compilers at nice 8 or 10 | No gain above, and a cold cluster took longer to reach its speed. |
| No uncommon traps in compiled code | 1,138 ms for a pause against 1,196, one run each. |

## What is left

A dead machine costs 0.3 s at light load and twice that or more at 70%. In one timeline the complaint came at 250 ms and the decision 55 ms later. For the next 200 to 300 ms the cluster answered less than it was offered.
A new primary has none of its partition's rows in its scan cache, and a first failover throws away compiled code in nodes and clients alike. With two cores for the load and the managers, the clients' loops got half a core between them just then, and their compiler one.

On 124 machines at 1.5 million writes/s a rack's return still cost 1.7 to 1.9 s, and one returning node was set aside as saturated. A learner is admitted to one partition while its node still catches up on others, which may matter with 7,000 of them. We did not try holding that back there.

## Wrong guesses

- That the returned node was the slow one. It mattered in no timeline of three nodes that we read.
- That a backup's lag in applying held back acknowledgements. A backup acknowledges what it has synced, however far behind it is with applying. Only a full queue stops anything.
- That the "deaf" row of the benchmark had a short wait. A drill dropped a machine from the second side of a cut if the first side named it too, so that row had cut nothing.
