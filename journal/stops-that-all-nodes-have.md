# Stops that all nodes have

## The problem

Equal nodes traded primaries, and a fleet with no fault made 200 reconfigurations a second. Twelve emulated nodes that all lose a tenth of their time in stops of 5 to 120 ms show it (`scenarios/waits/equal-noise.toml`). With shedding switched off nothing moved, and **the longest wait was shorter:** 0.53 and 0.56 s against 0.96 and 0.88.

A trace of the longest write showed why. Its node was stopped three times in 400 ms. That left a queue for longer than the 100 ms of [the standing queue](one-rule-for-slow-machines.md#a-queue-that-stands), and the node went from 72 primaries to 8. The managers' part of the handover took 20 ms. But the write had waited 430 ms, lost its place, and waited 500 more for the new term and behind the backlog that had moved with it.

At 80% load a stop's queue takes four times the stop to drain, so its length says nothing. Only time tells such a run of stops from a host that keeps taking the machine.

Two more causes showed on real nodes.

- **A healthy loop at full load runs late for 15 to 30% of its time.** A node asked for primaries only below 10%, so at the peak a returning one could not.
- **A read waits for the commit of the writes before it,** and that counted as its primary's queue. On 18 machines every node so had a queue of 30 to 70 ms, where a receiver needs under 40. A slow backup also made its *peers* look slow.

## The rule

Nodes tell their peers how much time their loops lose. The queue that a node's own stops explain counts only if it lasts for 20 s. A node that loses far more than its peers' median for 0.7 s is *starved:* it has no such excuse, sheds before it has a queue, and is handed nothing. [The manual](../docs/balance-by-wait.md) has the numbers. The rule that a node which is never idle begins to shed is gone.

## Emulated

Seeds 1 and 2, which also served for tuning. The last column has other changes of the same day too. The cells are the longest wait in ms, and the reconfigurations.

| Twelve nodes | Before | No shedding at all | Now |
|---|---|---|---|
| Equal stops, 60% of the peak | 534, 445; 366, 200 | 548, 392; 0 | 415, 390; **0, 0** |
| 80% | 964, 881; 896, 814 | 530, 557; 0 | 661, 589; **60, 0** |
| The same in 384 streams, seed 1 | 882; 774 | | 565; **0** |
| A closed loop | 1,878, 2,210; 310, 382 | 1,262, 1,338; 0 | 1,082, 1,236; **2, 0** |
| A closed loop without stops | 938, 768; 8, 0 | | 746, 782; **0, 0** |
| 80%, and a zone is cut off and returns | 1,515, 1,253 | 953, 3,699 | 1,037, **1,974** |
| 80%, and one node after another loses 35 to 70% | 2,060, 1,879 | 2,603, 2,131 | **3,886**, 2,021 |
| The same at 74%, with the zone | 3,508, 2,985 | 2,018, 2,378 | 2,727, 2,392 |
| 74%, a zone beside a node that loses 60% | 1,928, 1,833 | | 1,957, 1,721 |

So it gains among equal nodes, and **nothing beside nodes that really are slow.** In the run with 3,886 ms two such spells overlapped, and the second node had just been given primaries. The 1,974 came as the zone returned, when on a slightly earlier build a sound node lost its roles. Neither was traced further.

`SaturationTest`'s flat-out node keeps its roles again in all ten seeds, and its writes wait under 250 ms, where handovers had cost up to 495. **That is a narrow fit.** It loses 3 to 13% of its time, and `SlowMachineTest` demands quick relief for a node that loses 13 to 23%. The 12% and the queue of 40 ms in the rule for starved nodes were chosen to part the two.

## What each step gave

Reconfigurations at 80% and in the closed loop, from 814 to 896 and 310 to 382.

| Step | 80% | Closed loop | Kept |
|---|---|---|---|
| A price that falls with the cube of the gain | 326, 694 | 214, 324 | No. Three stops make a large gain. |
| Stops excuse a queue; starved from 35% | 36, 140 | 764, 614 | The excuse. Full loops lose 35% by themselves. |
| Starved against the peers' median | 4, 0 | 2, 0 | Yes |
| Reads behind a write are not timed | Not measured alone: these partitions seldom have a write open | | `BalanceByWaitTest` shows it |

Two more were tried on a zone's loss beside a node that loses half of its time in short stops, with six seeds. Giving a shedding node no roles in a failover took the longest waits from 434-697 ms to 422-697. A lower limit for loops that are not full gave 421-697, and both together 437-697. Neither was kept.

## Two suspects that were not the cause

**Primaries stay uneven, and return late.** Choosing successors by count in place of [what each has carried](one-rule-for-slow-machines.md#what-changed) made the worst second at the loss longer beside slow nodes: 1.7 to 2.5 s against 1.1 to 1.4. Later seconds were often better, and the whole run's longest wait was worse in four of six. Giving primaries to a node that still catches up changed no figure in six runs, since such a node is too busy to be given any. What did keep them away was the limit of 10% above. On 18 real machines, the node that led 211 primaries was the fastest, and answered in 100 ms.

**The lease of 120 ms.** It costs reads, and not writes. Under the equal stops, 4.7% of reads waited before they ran at 60% of the peak, and 8.4% at 80%, for 26 to 35 ms in the mean. With 200 ms it was 0.3 and 0.9%. The writes' p99 was 214 and 327 ms against 212 and 323. It stays, since a longer lease delays takeovers. Three real nodes at their peak, without stops, kept 0 to 0.1% of their reads waiting with 120 ms.

## On real machines

`many-users.toml` ran once in full, on cores of its own on a busy host, with every answer checked. It made no reconfiguration in the measured 30 s, but moved 5 primaries and back before that. Three runs with a short preload and a warm-up of 12 to 15 s counted 790 to 1,836, and one with 225 partitions 4,714. Two of those took primaries back from their preload. In the other two, nodes lost their roles in the same seconds while the host was overloaded, which was not traced.

18 nodes at 750,000 writes/s with no fault still made 14 reconfigurations a second, and no write waited over 360 ms. Nearly all were single primaries that evened out the counts after the flood before, from 124 to 107 on the fullest node. A zone's loss beside a node that was aside cost 2.1 s. An earlier run on noisier hosts had cost 6.0 s, so the two do not compare.

## What stands in the way

- **Short stops are undercounted.** Only a stop that delays a tick shows. Nodes that lost half of their time in stops of 5 to 50 ms measured about 20%, and were seldom starved. The kernel's own count of a thread's time would show all of it.
- **A starved node stays a backup,** and every write of its partitions waits for it. That is the 2 s in the last three rows.
- **The end of a preload moves primaries.** Three real nodes showed it: two fell idle, the open calls piled up at the third for 0.7 s, and it shed a sixth. It had them back 6 s later.
- **Two eased tests stay so.** Of 150 drawn overloads of 20 keys on four or five nodes, six move 2 to 7 primaries to a node with room. They carry 0.5 to 10% more than with shedding off, so those nodes are not equal. And a node that turns five times as slow as its two peers sheds at once, where release 0.6 let its queue grow.
