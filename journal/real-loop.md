# The real loop: fair reading, disk lanes, and what a wake-up costs

All figures are from a 32-core virtual machine that was busy with other work (load 10 to 70), so compare
only within a table. The first two come from `RuntimeBenchmark` in the runtime's tests, three rounds each.

## Flooding clients must not delay a heartbeat

A lease lasts 500 ms, and heartbeats share the loop with clients. Netty reads every ready socket in a turn, so
the length of a turn grows with the number of clients. The test: 500 clients keep 1,000 requests open each,
the server works 2 us on each request, and a peer pings.

| Reading | The peer's longest round trip | Requests/s |
|---|---|---|
| Every connection alike, up to 2 MB a turn | 1,372 ms, and twice no answer in 5 s | 367,000 to 404,000 |
| 256 KB a turn split among all clients, at least 512 bytes each | 47 to 78 ms | 196,000 to 245,000 |
| 256 KB a turn for 16 clients, the others queued (kept) | 9 to 17 ms | 325,000 to 350,000 |

I expected the even split to be enough. It halved throughput, because a system call then fetched two requests,
and its turn still grew with the crowd. The queue costs two `epoll_ctl` calls for each 16 KB. A client that
does not fill its share never queues, so light clients pass the flood.

The runtime cannot tell a client from a peer, so the handshake marks client connections. Giving peers the same
small share was ruled out on paper: heartbeats would wait behind prepares that arrive faster than they are read.

The first version of the benchmark printed 0 ms for the worst case: it timed only round trips that ended.

## A thread for the log

| Write of 300 bytes and `fdatasync` | Time | CPU |
|---|---|---|
| On the calling thread | 155 to 187 us | 72 to 111 us |
| Handed to a lane and back (kept) | 250 to 292 us | 132 to 183 us |

The hand-off is two wake-ups, about 100 us here. Syncing on the loop would save that, but a hung disk would then
stop the heartbeats that report it, and a slow one would stop reads. Spinning instead of sleeping was not tried:
it would cost a core for each node.

## Sparse traffic pays for wake-ups

In the fleet's shape a node leads 370 writes/s, and used 40% of a core. `/proc` showed why: the loop slept
1,500 times a second and the log's lane 2,300 times. Almost nothing was batched. So a loop can now sleep until
its next turn is due (`turn_gap`). While it sleeps that way, senders need not wake it. Five clusters of four
nodes ran side by side, with `--small`:

| Variant | Loop sleeps/s | Lane sleeps/s | Share of a core | Write p50 | Write p99 |
|---|---|---|---|---|---|
| No gap (the default) | 1,510 | 2,286 | 40% | 5 ms | 16 ms |
| 2 ms | 459 | 1,441 | 26% | 11 ms | 21 ms |
| 4 ms | 237 | 889 | 20% | 18 ms | 30 ms |
| 4 ms, memory store | 239 | 888 | 18% | 14 ms | 26 ms |
| 4 ms, optimizing compiler | 237 | 887 | 16% | 17 ms | 34 ms |

It is off by default, because at light load a write should cost little more than two round trips and a sync.
