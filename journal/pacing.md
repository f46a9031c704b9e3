# Pacing that follows the load

**Problem.** In a fleet a write is alone in its partition, and costs wake-ups, syncs and packets, not work. A fixed `turn_gap`
shared those, but it was off by default, since it also made a lone write ten times slower. And it held back everything: a write
waited for five turns, because its sync and its call on the worker each ended in a later one.

All figures are from 18 virtual machines of 4 cores, one node each, with the disk store and TLS, and 24 to 30 clients. They are single runs.
The machines share their hosts, which took from none to a third of a machine's time, so a p99 can differ by half between two runs.

## What was built first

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

## Sending once, reading twice

At the fleet's load the median write took 40 to 45 ms, of which its primary had it for 30 to 38. Histograms inside the nodes showed no one slow step: the worker took 3 to 7 ms, a sync 0.5 and a round trip about 6.
The rest was the ticks. Each hop waited to be sent and again to be read. Under load some task was always out, so nothing left before half time, and a call that ran past that waited for the next tick.

Reading costs no packet, so it need not wait as long. These are 20 s phases of one run, on 16 nodes at 12,100 writes/s each with 12 clients that gathered for at most 4 ms. Where there are two figures, the phase came twice.

| Sends | Reads | p50, ms | Median second's p99, ms |
|---|---|---|---|
| At half of each 8 ms tick | 8 ms | 43, 43 | 118, 136 |
| At half of each 4 ms tick | 4 ms | 32, 34 | 84, 98 |
| Every 8 ms | 2 ms | 36, 36 | 115, 108 |
| **Every 4 ms** | **2 ms** | 28 | 108 |
| Every 4 ms | 1 ms | 27, 28 | 79, 72 |
| Every 2 ms | 0.5 ms | 26 | 102 |

The machines were 250 to 285% busy in all of them, and the same setting differed by as much from one phase to the next as the settings did. So the loop now sends once in a gap and reads twice, and no longer counts what it awaits.
The gap reaches 8 ms only on a full machine and is 4 ms at 70%. It follows the loop's own busy share if that is higher, and leaves out niced work such as compactions. A client gathers for a sixth of its usual answer time.

With 124 links one client thread spent most of its time on packets: at 16,000 a second, 6 of 30 load machines fell behind by seconds. Such a client now aims at 8,000.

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

## Later

The rule about reads of 8 KB [was a mistake](packets-of-a-fleet.md), and is gone.

## Not covered

- The emulator holds back only the reading, and counts a machine as one core.
