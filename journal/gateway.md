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

**Order.** A retry can overtake a later command, so the gateway first ran a connection's commands on one key
one at a time. That costs little when keys vary. With 50 connections pipelining on a single key it gave
23,000 writes/s on real nodes. [Chains](#pipelining-on-one-key) have since replaced that.

**Replies are written directly**, as Netty's encoder has no RESP3, which clients can ask for. Its
aggregators are not used either, since a command must be refused at the header that shows its size.

**Against faster nodes.** Once three real nodes could take 700,000 writes/s, the comparison needed no stub. One gateway thread gave 428,000 and 433,000 writes/s at 2.5 µs a write,
and one typed client 703,000 at 0.8 µs: a ratio of 0.61, with `keep = 5`, and with the gateway under a profiler. The gateway's code had not changed.

## Libraries that resend

**Problem.** ioredis, Lettuce and redis-py reconnect and send unanswered commands again. Clients that did the same
had 35 writes applied twice in three planned restarts of a gateway.

| Option | |
|---|---|
| Drain at SIGTERM | Built. The same three restarts: 0 of 31,236 writes twice. It does nothing for SIGKILL or a library's own time-out. |
| Derive an id from the connection and the command's position | Not built: a resent command comes on a new connection, and nothing tells it from a new command with the same words. |
| Ids from `NEWID` | Were there, but cost a round trip for each write. |
| UUIDv7 | Built. It carries the time of issue that a partition needs. |
| Refuse writes without an id from libraries that resend | Built, by the name in `CLIENT SETINFO`. Refusing every library not known to be safe would have broken node-redis and others that do no harm. ([Later](bugs/node-redis-doubles-writes.md) node-redis needed ids too.) |

A partition tells ids apart by client and sequence, not by time. So the UUID's low half is the client, and its time and
12 further bits are the sequence. Otherwise two UUIDs that differ only in their time would be one write.

A drain must not simply close. Commands that are still unread make the kernel reset the connection, which can take replies with it. So
the gateway closes its sending side, and drops what comes for up to a second.

**Wrong guess.** The test expected Lettuce to resend after SIGKILL too. It does after an orderly close, but fails the open command when the
connection is reset. That is not silent, and the caller repeats it under the same id.

## Room for results

A result's size is not known until it has come. Reserving the 4 MiB that any may have would allow 64 open reads. So results stay encoded
and are counted when they come, and a read that finds no room is dropped and run again in its turn. Later commands on its key wait for it
anyway, so the order holds.

That bounded the memory and not the work. With a gateway heap of 256 MB, 50 connections each pipelined 40 lists of 3 MB and read nothing. The gateway
lived, but was busy fetching and dropping them, and another client's `unread` got no answer in 20 s. Now a connection's 8 MiB count
what each method has lately returned, and that `unread` was answered within a second. The client was changed in the same step, not to repeat a call
that waits behind large answers, so the two gains are not known apart. One run each, on a busy machine.

## Pipelining on one key

**Problem.** With syncs of 0.8 s, a connection's commands on a hot key went one sync at a time, and since replies keep their order, all its other commands waited too: 27 s in the audit.

| Option | |
|---|---|
| One compound call for all that wait | Not built: each command may bring its own id. |
| A write names the id of the one before, and the partition looks that up | Not built. If the one before is a repeat of an old write it is found at once, and the write passes whatever that one waited for. |
| Pipeline only the writes, with each read a barrier | Not built. With two reads in five calls, that is about four commands a sync. |
| **Chains** | A call carries its chain and position. The primary runs it only if the one before ran, or was found repeated, in this term. Nothing new is logged, since the log keeps that order. |

Reads were the difficulty: one whose answer is lost is run again, and would see the writes that were sent behind it. So a read in a chain is logged under an id like a write, with its result.
A lone command, and a run of nothing but reads, stay outside chains and cost what they did. A heap service's writes are judged after they are logged, by each replica, so it gets no chains.

With chains, the audit's longest wait under 0.8 s syncs and a failover fell from 27 s to 16.3 s. A connection could have only 1,024 commands open, which at two slow round trips each was hardly more than arrived, so what gathered in the failover drained for 15 s more. With 8,192 it was 12.8 s. One run each.

## What a write through the gateway costs

Against the typed client the gateway reached 0.47 to 0.50 with the memory store, and 0.64 to 0.69 with the disk store. Shares are from profiles on a busy machine.

| Finding | Change | By itself |
|---|---|---|
| A second write on a key waited a round trip for the first, and held up all of its connection's replies. | Once a connection has used a chain, each of its writes begins one. | With the next row, 0.50 to 0.58 and 0.61 to 0.69: the gateway's one thread was the limit. |
| A pattern for the UUID took 6% of that thread, and each command made a map. | Both went. | |
| On four cores it had one thread. | One for every two cores. | Not timed alone. |
| Each UUID is a client of its own, and so was an array on a node's heap for the whole window. | `LoneIds` packs them into one array for each partition. The stored form is the same. | The collector fell from 22% of a node's time to 2%. |

Beginning a chain with every write from the start was built first. It costs a node an entry for writes that no other follows, and a command behind a failed one then ends as `UNKNOWN` where it was `REFUSED`.

Netty's decoder and gathering its pieces are 27% of the gateway's thread. Giving it a buffer on the heap, with no counting of references, left that at 28%. Only a parser of our own would remove it.
A checkpoint still sorts and writes all the ids on the worker, which was 4% of a node under this load.
