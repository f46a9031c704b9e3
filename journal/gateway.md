# The gateway's order and speed

**Goal.** At least half the typed client's throughput, with pipelining.

**Method.** Appends of 200 bytes over 45,000 users, 4,096 open at once: `TypedClientBenchmark ADDRESS
async 4096` (in `cli`'s tests) against `redis-benchmark -c 64 -P 64 -r 45000`, alternately, three runs
each. The 32-core machine was heavily shared (load average 50 to 70), so the rates are low and noisy.

| Behind the client | Gateway threads | Typed client, writes/s | Gateway, writes/s | Ratio in each pair |
|---|---|---|---|---|
| Three real nodes, memory store | 1 | 67,000-100,000 | 61,000-89,000 | 0.89-0.90 |
| A stub that answers at once | 1 | 613,000-725,000 | 244,000-290,000 | 0.34-0.47 |
| A stub that answers at once | 4 | 619,000-660,000 | 312,000-530,000 | 0.50-0.80 |

The first row flatters the gateway: the starved nodes were the limit. With them out of the way, the
typed client spends 1.1 to 1.4 µs of CPU on a write and one gateway thread 2.7 to 3.0 µs, which misses
the goal. The profile was flat. Netty's decoder, which splits each command into seven messages, and
gathering them took about a quarter; most of the rest was in hash tables. A parser of our own could not
have closed the gap, so the gateway got more threads, each with its own client. It reaches the goal by
using more cores, not by being as cheap.

**Order.** A retry can overtake a later command, so the gateway runs a connection's commands on one key
one at a time. That costs little when keys vary. With 50 connections pipelining on a single key it gave
23,000 writes/s on real nodes. Pipelining there would need a write that names its predecessor, for
the partition to check; that is not built.

**Replies are written directly**, as Netty's encoder has no RESP3, which clients can ask for. Its
aggregators are not used either, since a command must be refused at the header that shows its size.

**Against faster nodes.** Once three real nodes could take 700,000 writes/s, the comparison needed no stub. One gateway thread gave 428,000 and 433,000 writes/s at 2.5 µs a write,
and one typed client 703,000 at 0.8 µs: a ratio of 0.61, with `keep = 5`, and with the gateway under a profiler. The gateway's code had not changed.
