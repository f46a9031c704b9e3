# Pacing that follows the load

**Problem.** In a fleet a write is alone in its partition, and costs wake-ups, syncs and packets, not work. A fixed `turn_gap`
shared those, but it was off by default, since it also made a lone write ten times slower. And it held back everything: a write
waited for five turns, because its sync and its call on the worker each ended in a later one.

All figures are from 18 virtual machines of 4 cores, one node each, with the disk store and TLS, and 24 to 30 clients. They are single runs.
The machines share their hosts, which took from none to a third of a machine's time, so a p99 can differ by half between two runs.

## What was built

- **A node works in ticks.** It reads its sockets as a tick begins. Timers, syncs and the worker's results run at once. It writes each socket
  once, when what it started is done or half the tick is over. So a write waits for three ticks, and a connection has one packet each way in a tick.
- **The tick follows the machine.** It is 0 while the processors are under 40% busy and 8 ms from 70%. It is also 0 with fewer than six active
  peers, or when a read brings 8 KB on average. Those two rules leave out lone callers and small dense clusters, whose rate a wait would cut.
- **A client gathers for a third of its usual answer time**, if it has six links and two open calls for each.

| 7,500 writes/s a node, inboxes starting empty | Busy, of 400% | The loop | The tunnel | Packets/s | p50 | p99 |
|---|---|---|---|---|---|---|
| `turn_gap = "0ms"`; clients gather | 244% | 57% | 45% | 31,000 | 22 ms | 69 ms |
| Default | 193% | 48% | 32% | 17,000 | 29 ms | 61 ms |

Before any of this, with G1 and a growing heap, the same machines were 230% busy at 3,300 writes/s a node, with a p99 of 285 ms. The clients' gathering was not measured alone.

## Designs that were only reasoned about

| Design | Why not |
|---|---|
| Hold back only the reading | A write waits for three ticks, but a link has a prepare and an ack in each. At equal packets the tick doubles, and nothing is gained. |
| A budget of packets a second, whatever the processors do | It would cap callers that wait for each answer on an idle machine. |
| The loop's own wait for a core, from `schedstat` | It misses the kernel's and the tunnel's work on other cores. |
| Nodes tell clients how long to gather | It changes the protocol, and the answer time already says it. |
| Fewer peers | Of about 42 connections, 18 are peers. Twelve would save a seventh of the packets, or about 4% of a machine, and put half as much again of a failure on each survivor. The default stays. |

## Wrong guess

We expected the machines' tunnel, one thread at an estimated 27 to 55 us a packet, to be the limit. It batches too: one machine passed 62,000 packets a second with it 60% busy.
The limit was [the store](real-fleet.md#15-million-writes-a-second).

## Not covered

- The share is the whole machine's. A container that has used up its quota on an idle host is not paced.
- The emulator holds back only the reading, and counts a machine as one core.
