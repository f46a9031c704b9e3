# One Raft group for the whole fleet

The managers' work has to follow the size of a failure, and one group has to carry 40,000 nodes. Figures
are from the emulator, which charges 30 us for a frame, unless they say otherwise.

## One batch in flight

The leader decides on committed configurations and commits one batch at a time; whatever arrives
meanwhile forms the next. That makes every change a compare-and-set with no speculative state to undo,
and batches grow with load without a timer. I did not try pipelining, as a commit takes about 2 ms of a
700 ms failover. Only verdicts on nodes run ahead of the log, so that a verdict and its consequences
share one commit. Every rule looks at one partition, and runs when a node that it names changes, or at
a time that it asked for.

With 4,000 nodes in 80 racks, 300,000 partitions of 60 MB and 5 managers, at light load:

| Event | Requests/s | Longest write wait | Reconfigurations | Whole again |
|---|---|---|---|---|
| A rack and the leader lose power | 100,000 | 703 ms | 11,250 | (they stay down) |
| A rack loses its disks, for 2 s | 40,000 | 695 ms | 53,028 | after 70 s and 675 GB; write p99 3.1 ms |
| 400 random nodes lose power, for 5 s | 40,000 | 7.0 s | 288,765 | 1.3 s after their return; 2,985 copies to stand-ins |
| Everything loses power, for 1 s | 40,000 | 5.0 s | 620,459 | never short |

The 7.0 s is 5 s of outage and a restarted node's 2 s of grace: about one partition in a thousand
loses all three replicas.

## Three herds

**Repeated proposals.** Nodes repeated every unanswered proposal to every manager after 100 ms. After a
restart of the whole fleet that made 303,000 manager messages a second. One proposal is enough to find a
new leader, and repeating only one made it 101,000.

**Arrivals.** At 40,000 nodes no cluster ever formed. Every node dialled all five managers at once,
which cost each more than an election time-out, and the nodes' retries renewed the load for ever. I had
paced what the leader sends, but not what it receives. A fixed random delay would have slowed every
single restart by as much as a whole fleet needs. So a starting node asks one manager for an appointment.
A lone node or a rack gets one at once, and a fleet is spread out at 2,000 nodes a second. Retries are
spread over a time that follows the fleet's size. 40,000 nodes with 60,000 partitions then served
23 s after they started.

**The first layout.** It was one command. On real processes, 56,250 partitions blocked a cold leader for
about 700 ms and cost two elections. It is now a step for every 2,500 partitions, which a new leader or a
snapshot can resume. A step holds only a count and a checksum, since the placement follows from the
registered nodes.

## Copies at a time

One node of 12 refills 75 partitions of 60 MB over 1 Gbit/s, with pacing on:

| Copies for each sender and receiver | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Seconds until whole | 38 of 75 done in 110 | 92 | 55 | 56 |

The limit is 4. A partition that has to wait queues at the one limit that stopped it, so a finished copy
wakes one or two others and not all 11,250. A wiped node is refilled in place, although spreading its
partitions over the fleet would be faster at first: that keeps the copysets, and nothing has to be moved
back afterwards.

## A failover in real time

The emulator's 2 ms for a commit hid what a real JVM does with 11,250 decisions that it has never made before. `checks/bench/managers/run` starts three real managers with 300,000 partitions, and 4,000
stand-in nodes that use the real session code. It times from the first complaint until the last primary has its configuration. These are three runs each, in turn, with everything on one virtual
machine of 4 cores.

| | A rack | The leader's loop ran for | Then a rack and the leader | Needless elections in a run |
|---|---|---|---|---|
| Before | 1,037-1,598 ms | 897 ms, in the one run with one leader | 543-1,236 ms | 0-1 |
| After | 255-347 ms | 151-229 ms | 353-456 ms | 0 |
| Before, with 44 status watchers | 2,163-3,778 ms | | 523-1,227 ms | 2-3 |
| After, with 44 status watchers | 431-508 ms | 220-251 ms | 468-559 ms | 0 |

The second failure was often the quicker one before, which was the sign that cold code mattered more than the amount of work. The changes were measured together:

- **Short batches.** A batch reviews 2,000 partitions and not 20,000, so no turn comes near the 350 ms that starts an election. The second look that every changed partition gets
  waits behind first looks. The balancer and the status wait too, and silent nodes get their share 300 ms after everyone else.
- **A rehearsal.** Each manager, follower or not, fails a rack of a made-up fleet of 20 nodes up to 100 times after it starts. It runs on the real loop with the real clock, since code compiled against another
  `Environment` would be thrown away at the first real use.
- **A fixed heap** from `cluster up`, for 30,000 partitions or more. Our first try set only the initial size and pre-touched it. G1 then grew the heap to 11 GB in one pause of 14 s, because it touches what it adds too.
- [One status for all who ask](bugs/watchers-depose-the-leader.md).

We had meant to decide once for each copyset. A profile of the warm leader put reviewing at about a ninth of its loop's work in the seconds around a failure, level with applying the batch and with writing sockets. A second path through the succession rules
would have gained some 50 ms and had to be kept in step with the first, so it was not built. Entries and pushes were already small: a list of members is written once for all partitions that share it.

## A restart of the whole fleet

At 15.3 s the restart missed P4 ([scale.md](scale.md)). The leader's loop was the limit, and much of its work was repeated. 731a4fb and 751b351 changed these together:

| Waste | Change |
|---|---|
| A partition was reviewed as each of its three members registered. | Once 200 nodes have registered in quick succession, a partition waits until all its members are back or the crowd ends (`Crowd`). |
| Members were probed although they had just registered. | Where all have merely restarted, nobody has to show that it outlived another, so nobody is asked. |
| A node got a frame for each batch that named it. | Under a backlog it gets one in 100 ms. |
| A node sent a report for each mark of a restarted peer. | Marks that its registration carried wait for the next report. |
| Each new primary proposed at once to verify its members, which took a quarter of the leader's time. | No write waits for that, so a node gathers them for up to 2 s. |
| Queues and maps boxed their numbers, and each partition worked out its copyset anew. | Primitive collections; neighbours share the result. |

`regressions/restart-repeats-its-work.toml` is a small form with its own prices, so that a change of the defaults cannot make it pass. It fails on 9d7e4dd, and waited 7.5 s after these changes.
The real managers' gain on a lost rack is in [calibration.md](calibration.md#scaling-two-prices-after-the-manager-got-faster).

## Chatter during a failover

With early verdicts, a rack and the leader cost 455 ms at light load but 637 ms at peak. We first suspected the clients, and then the load on the nodes; but 1,000 nodes at
the same load for each waited 476 ms, with the same 11,250 partitions to move. A trace of the new leader at full size showed it busy from 250 to 620 ms. Its decisions
explained 100 ms. In that time it also took about 3,200 complaints from at most 900 nodes, 1,500 reports and 1,600 pings, and answered the last two, at 25 µs a frame.

| Message | Why it came | Now (8b8e7f0) |
|---|---|---|
| The same complaint again | It was repeated after 100 ms, and to a new leader, which had kept it as a follower. | Not within the lull |
| A report | Due 50 ms after meeting a new leader, and 200 ms after a change | Later by the lull, unless it carries a notice |
| A ping | It looks for a follower's dead connection, but took the leader in turn too. | Not to the leader |

The lull is 0.5 ms for each node of the fleet and at most 400 ms, so a small cluster is hardly affected. The cost is that `status` learns that much later that a new primary serves.
The wait fell to 486 ms, although the early complaint had meanwhile moved from 250 ms and a tick to 300 ms. `regressions/chatter-delays-a-failover.toml` is a small form: 585 ms before and 510 after.

What is left is 300 ms until the first complaints and about 190 ms of the leader's loop, half of it decisions and half frames. Below that lies the grace of 360 ms. Deciding once for a copyset
could gain at most 80 ms. Sending the withdrawal of a complaint in the frame that acknowledges a push could gain about 20. Neither was built.
