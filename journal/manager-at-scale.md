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
