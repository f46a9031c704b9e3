# Events, cursors and watches

**Problem.** Push meant polling: a chat that was tried on the framework made 8,400 reads a second for 200 messages. A client had no way to hear of a commit.

**Rule.** An event is a row of its key, and names the event before it. A read of those rows is the only source of truth. What a primary pushes is taken only if it follows the client's cursor, and otherwise makes the client read.
So nothing about a watch is stored or handed over, and a lost, late or doubled push costs time and no answer.

Except under "What it costs", the options were weighed by reading the code.

## The cursor

| Option | Why not |
|---|---|
| A count for each key | After `recover` or a restore, another event gets the same number, and a reader goes on without knowing. |
| Generation, term, index and ordinal, with a table of each history's terms | Exact, but four numbers do not fit a Redis id, expiry needs a time beside them, and it needs the table. |
| **The logged time, then a count and six random digits** | Chosen. Redis users expect the time there, and the name alone says when a row expires. |

A reader at cursor *c* is shown the first row behind it, or the key's head if there is none. That names a predecessor *p*. If *p* is *c*, nothing lies between. If *p* is later, it has expired. If it is earlier, *c* is not in this history.
So one comparison gives all three answers, and expiry deletes blindly, with no read of the key. A lost cursor passes for a good one only if the new history repeats its key, millisecond, count and six digits of the write's seed, which takes a clock that has gone back.

Cursors rise in a partition, so the feed is an index under the same names, and is also the order of expiry. A split of partitions must give both halves the feed's head, and each its keys' rows of the feed.

Two prices. A key's head stays for good: without it, a reader of a quiet key could not be told that it has missed nothing. And if most clocks jump ahead and come back, cursors keep the later time, and so do events until it comes.

A limit on each key's count was rejected. It would leave holes in the feed just where keys are busy, and be a second rule.

## Waiting

| Option | Why not |
|---|---|
| A read that the primary parks | The client takes a long wait for a failed primary, and a request weighs hundreds of bytes. |
| A hint, and then a read | A read is answered when all that it could have seen is committed, so under load it adds a whole commit. The feed does this, since its reader wants batches. |
| **The events themselves, with their predecessor** | Chosen. The node keeps only a hash for each watch, and no cursor. |

A watch has a connection of its own, so the client's dispatching knows nothing of it. To find a new primary it makes an empty read, and so uses all that calls know about routes and relays.
A primary that is cut off from its peers still reaches its watchers, so its pulse names the partitions for which it holds no lease.

A primary takes watches only once it serves. Before that it may commit entries that it has not run, and its predecessor may still answer the watcher's read.

The client's one primitive is a request for one page. A slow reader has not asked, so there is no queue to bound. A key stays watched for 5 s after its last request, and the client remembers where its events end, so asking again costs no message.

## What it costs

`checks/bench/watches/run` at eef086ce: three nodes of two cores, 300,000 watches, 20,000 posts a second on uneven keys, three such clusters on one quiet machine of 32 cores.
A commit cannot be seen from outside. The answer and the push leave in its turn, so the time is from the writer's answer to the watcher's event. Through the gateway, 6,000 connections wait on 50 keys each.

| | Memory store | Disk store |
|---|---|---|
| Java client, p99 in ms | 1.6, 0.9, 1.2 | 0.6, 1.0, 0.6 |
| Gateway, p99 in ms | 25, 26, 32 | 26, 26, 21 |
| The feed, p99 in ms | 7.4 | 9.1 |
| Java client with a node killed, longest in ms | 646 | 1,027 |
| A node's heap for each watch, in bytes | 48 to 52 | 188 to 192, probably with the row cache's note of the key |
| From sending to the event, Java client, p99 in ms | 20 to 28 | 14 to 16 |
| The write's own p99 in ms, and without events | 17 to 27; 10.5 | 14 to 18; 9.0 |

The gateway's tail was its collector: pauses of 20 to 30 ms, mostly for scanning the old objects of connections that had been busy. These later figures are single runs on a busy machine, at 15,000 posts a second.

| Change | Pauses | p99 |
|---|---|---|
| None | 20 to 26 ms | 23 ms |
| A command's list of words is made when it begins. The old one grew old, and kept 4 KB an event alive. | 23 to 33 ms | 30 ms |
| With that, a young generation of 96 MB | 9 to 10 ms | 12 ms |
| With that, ZGC instead | not read | 16 ms |

Plain appends through the gateway took 6.0 and 7.2 µs of its processor time, 5.4 with a young generation of 64 MB, and 7.6 and 8.1 with ZGC, which also doubled its memory. The launcher now sets 48 MB.
The gain from reading first the keys that a push names has not been measured. After a failover a client still reads the head of every key that it watches there. Asking the feed which keys have changed would cost only what was missed.

## The gateway's tail, a second time

The collector was not the whole cause. On a quiet machine with three clusters on one disk, adc60a9c had a p99 of 26, 38 and 41 ms with a young generation of 48 MB, and longest waits of 137 to 175 ms. With 24 MB, 4871a9af had 46, 59 and 63.

The code shows another. The busiest key gets 1,600 events a second, so one often comes between a reply and the next `XREAD`. That command must then read, which waits for a commit, and by then there are further events.
So the reader never returns to the pushes, and 8% of all events take as long as a write. A Java watcher that runs on the client's thread has no such gap.

| Option | Why not |
|---|---|
| Keep every push for a moment | All events would survive a collection, and the pauses are the other half of the tail. |
| Have the gateway wait on from the cursor that it has just given | It helps no Java watcher on an executor. |
| **Keep a push that finds no reader, and those of a key whose reader has lately been behind** | Chosen: for 0.3 s, and 8 MiB in all. They are taken by the same rule as a push. |

A story shows that such a reader makes no read. **The gain has not been timed:** two runs on an overloaded machine said nothing, and the one with the change was the slower. The longest waits are not explained by this.

## The gateway's collector

460212fb with the disk store, two clusters on 32 cores, and 20,000 posts a second for 10 s. The other options ran beside the default, with their data in memory.

| Collector | p99 from the answer to the watcher, ms | Longest |
|---|---|---|
| **G1 with 48 MB young, the default** | 9.0, 7.8, 7.8, 7.9, 7.8, 7.7 | 20 to 30 |
| G1 with 24 MB | 9.8, 9.3, 9.6 | 18 to 39 |
| Shenandoah | 2.8, 75, 40 | 20 to 482 |

A pause is still mostly the scan of dirty cards, about 18 for each event, and it is shared among the gateway's cores. Here the gateway and the load had ten, so fewer cores will give a longer tail.

## What went wrong

- Expiry stopped after 512 events of one millisecond. The due item kept its time, and a primary looks again only for an item that is put. A test with 2,000 events in one write found it.
- Each read of events stopped a real node, whose meters decode every result as a service's. The emulator has no meters, and 500 seeds had passed. The test on real processes found it.
- Exploration missed a client that does not read after a failover, since the next event of a busy key made it read. Half of the readers now follow quiet keys.
  It also misses a feed that skips the rest of a page. Tiny pages as a rare branch, and a check of the feed's cursor, did not find that in 300 seeds. A test guards it.
