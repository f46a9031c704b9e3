# What the client and the load cost

## The problem

A benchmark must not measure its own load generator. At 290,000 writes/s that took about 2 µs of CPU a write, as much as a node.

## What was changed

None of these was timed alone, since the machine drifts by more than any of them. The shares are from profiles of the client threads.

| Finding | Share | Change |
|---|---|---|
| A body was copied four times on its way into a command, and read again to be recorded. | About 25% | It is drawn in place, and recorded without being read. The emulator's trace hash stayed the same. |
| An open loop woke for each arrival, and sent a frame for it. | 51% in `send` | A dense stream is sent every 0.5 ms. The delay counts in its waits. |
| Each call looked up its route and link, and a partition's queue was made and dropped all the time. | About 10% | A queue keeps its link until a route changes, and lives until the next tick. |
| Drawing a user searched a table. | 6 to 8% | A guide table. |

Calls now leave at the end of the turn, grouped by partition. One typed client on one thread then made 703,000 writes/s against real nodes, at 0.82 µs of its process's CPU a write
(`TypedClientBenchmark ADDRESS async 4096`, with `keep = 5`). `bench/typed/run` has four of them.

## A thousand clients

They reached a third of the rate of three. Each had 2.6 writes open over six connections, so no two writes ever shared a frame: a write cost the client and its primary a `send` and a `recv` each.
`send` alone was 28% of the clients' samples and 27% of a node's. No client can batch what it does not have, so this was **not fixed**. The number of clients is not the cost:

| Commit 47984d1, one sitting | Writes/s | p99, ms | A node's cores |
|---|---|---|---|
| 4 clients, 4,096 in flight | 578,266 | 18 | 1.70 |
| 1,000 clients, 4,096 in flight | 165,662 | 57 | 1.79 |
| 1,000 clients, 64,000 in flight | 625,648 | 428 | 1.93 |

On a machine of 8 cores, where two of them run all the clients, the sparse row was slower than the release's: 51,434 against 61,419, in one run each. The dense row gave 243,444 against 192,973.

## A burst

Five times the peak falls due in one second. A client sends a node only what it answers promptly, so most of a burst now waits in the clients, whose limit on open calls refuses at once.
Nodes refuse when the clients' windows add up to more than they hold. With a peak of 578,000 and 2.9 million writes in the burst:

| Clients | Attempts refused by nodes | Time to a refusal, p50 and p99 | Longest wait | Reconfigurations |
|---|---|---|---|---|
| 16 | 40,681 | 45 and 92 ms | 4,384 ms | 0 |
| 128 | 115,769 | 305 and 868 ms | 3,473 ms | 0 |

All were answered within the fixed 3 GB heap. Refusals to a crowd are not quick. Our reading is that a node reads only so much from clients in a turn, to keep its heartbeats on time,
so a request waits in its socket before it can be refused.

On the 8-core machine no node refused at all, probably because two cores cannot make a burst that three nodes cannot take.
