# Reaching a group of nodes through one entry node

**Not kept.** The trial is commit f533d96, and be8a3c2 takes it out.

## The problem

A client dials every primary that it calls. With 400 clients and 4,000 nodes that is 1.6 million connections, each with about a request a second, so no two
requests share a packet. On the real fleet, cold clients were stuck for 20 to 30 s ([real-fleet.md](real-fleet.md)). A prototype in C, with 16 nodes' load on one loop, went from 2.5 packets a write to 1.35
when each client used one entry host. We expected a similar gain.

## The trial

A rack's nodes form groups. A client sends a call to its group's entry node, which passes it on with the relay's code. A client that makes 250 calls a second to a node goes direct.
So does a partition at the first sign of trouble, after 200 ms, under the same request id. Either all clients share a group's entry, so that the second hop is full, or they spread over the group.

All figures are emulated, one run each: 200 nodes in 8 racks, 15,000 partitions, 100,000 requests/s of which three in four write, 3 million users at a skew of 0.5, 5 s from cold clients, the memory store and default pacing.
A connection carries what it would in the full fleet. Frames count those sent and those received, for each request. The p99 is that of the last second.

| Clients | Way | Clients' connections | Frames at clients | At nodes | A node's cores | Write p50 / p99, ms |
|---|---|---|---|---|---|---|
| 400 | Direct | 82,397 | 2.32 | 8.26 | 0.31 | 3.2 / 3.7 |
| 400 | Groups of 5, shared | 19,376 | 2.06 | 10.52 | 0.33 | 5.4 / 7.2 |
| 400 | Groups of 25, shared | 6,749 | 1.91 | 8.68 | 0.27 | 19 / 37 |
| 400 | Groups of 25, spread | 6,740 | 2.02 | 11.86 | 0.36 | 3.9 / 4.6 |

With `cpu_percent = 200`, so that pacing gathers more:

| Clients | Way | Clients' connections | Frames at clients | At nodes | A node's cores | Write p50 / p99, ms |
|---|---|---|---|---|---|---|
| 400 | Direct | 82,397 | 2.32 | 7.84 | 0.50 | 6.8 / 9.7 |
| 400 | Groups of 5, shared | 19,376 | 2.05 | 8.84 | 0.50 | 15 / 25 |
| 400 | Groups of 25, shared | 7,170 | 1.57 | 4.92 | 0.29 | 83 / 205 |
| 24 | Direct | 4,944 | 2.00 | 7.65 | 0.49 | 6.6 / 9.7 |
| 24 | Groups of 5, shared | 1,160 | 1.83 | 8.63 | 0.50 | 14 / 22 |
| 24 | Groups of 25, shared | 406 | 0.52 | 7.04 | 0.47 | 27 / 41 |

Connections fall as planned. Frames do not: both hops carry batches only if one node takes a large group's whole traffic, and then that node is the bottleneck and every call waits at it.
The rows that save processor time have 4 to 20 times the p99.

**A failed entry.** When an entry of a group of 5 lost power, the longest wait was 331 ms, against 330 for the same node with direct calls. But the calls to its four other nodes waited too, so that second's p99 was 213 ms and not 4.

**A cold start**, with `cpu_connection = "2ms"` as a guess at a TLS handshake:

| Way, 400 clients | Longest wait | Clients' connections | Reconfigurations |
|---|---|---|---|
| Direct | 221 ms | 82,397 | 0 |
| Groups of 5, shared | 3,151 ms | 152,352 | 11,598 |
| Groups of 25, spread | 164 ms | 6,740 | 0 |

The middle row surprised us. We read it so, without a trace: all clients greet the same few nodes at once, those answer late, and every client then dials direct as well.

## Why it is out

No row is better than direct calls in both cost and latency. Spread entries do start faster and hold a twelfth of the connections, for 17% more of the nodes' time, which is the wrong trade while nodes are the limit.
Few busy clients that gather their calls get batches without a second hop.

## What is left open

- The C prototype's second hop cost nothing, as its 16 nodes shared a loop. With many node processes on a machine, an entry *on that machine* would keep the second hop off the network. The emulator gives each node its own machine, so it cannot show that.
- Spread entries would suit short-lived clients, which never repay a handshake. A [gateway](../docs/gateway.md) already serves those.
- The trial lets a client name the address that a node dials. A real version needs nodes that learn every address from the managers. It was never explored against the promises.
- A client still holds a connection to every node that it has called. [Its cold start](cold-clients.md) was mended another way.
