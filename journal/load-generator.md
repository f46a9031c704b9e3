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
(`TypedClientBenchmark ADDRESS async 4096`, with `keep = 5`). `checks/bench/typed/run` has four of them.

Two later changes are small beside the noise of a shared machine:

| Change | Before | After |
|---|---|---|
| A thread keeps its recorder of asynchronous calls (3a980b8) | 1,364 bytes allocated a call | 1,020 |
| A request is packed for the record while it is in the cache (095e102); three runs in turn | 4.20, 4.13 and 3.88 µs a write in the load | 4.56, 3.58 and 3.30 |

What is left of a typed call is mostly cache misses when its answer comes, on the call, its future and what is chained to it. The benchmark's own checks are a sixth.
With 256 blocking threads, over half of the samples are the kernel parking and waking them.

## A thousand clients

They reached a third of the rate of three. Each had 2.6 writes open over six connections, so no two writes ever shared a frame: a write cost the client and its primary a `send` and a `recv` each.
`send` alone was 28% of the clients' samples and 27% of a node's. No client can batch what it does not have, so this was **not fixed**. The number of clients is not the cost:

| Commit 47984d1, one sitting | Writes/s | p99, ms | A node's cores |
|---|---|---|---|
| 4 clients, 4,096 in flight | 578,266 | 18 | 1.70 |
| 1,000 clients, 4,096 in flight | 165,662 | 57 | 1.79 |
| 1,000 clients, 64,000 in flight | 625,648 | 428 | 1.93 |

On a machine of 8 cores, where two of them run all the clients, the sparse row was slower than the release's: 51,434 against 61,419, in one run each. The dense row gave 243,444 against 192,973.

At 23f823f the kernel was half of the samples on both sides, with 1.2 calls to a frame. The largest part of our own was the clients' tick, which scans a table of partitions: 4 to 6%.
Shrinking that table sooner, to 64 slots and not 4,096, made the share larger, at 8 to 10%.

[overload.md](overload.md) has bursts, and [many-cores.md](many-cores.md) the attempts at fuller frames.

## One record for a loop

Each client had histograms and chunks of its own, so a thousand of them missed the processor's cache, and their small chunks were copied by the collector. Clients on one loop now share both. The gain was not timed alone.

With the mix of `many-users.toml` on a busy machine, a request costs the load about 4 µs and the check 8 to 10. Both profiles are flat. The load's largest parts are `send` (12%), the client's tick (9%) and packing lists (8%). A third of the check is unpacking.
