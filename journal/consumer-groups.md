# Consumer groups

**Problem.** A trial of a chat company's first months could not retire its queue. One process had to read the whole feed and keep a cursor of 22 bytes for each partition. One bad event stalled it for all keys, and `status` showed nothing.

**Rule.** A partition stores each group's position. Its primary hands each key's events to whichever consumer asks, one consumer for a key at a time. All else is in the primary's memory, so losing it costs a repeated delivery.

Except under "What it costs", the options were weighed by reading the code.

## Who gets which events

| Option | Why not |
|---|---|
| The managers assign partitions to consumers, as Kafka's coordinator does | Consumers would be one more kind of member in their state and their backups. A slow consumer holds up whole partitions. |
| A consumer takes a lease on each partition by a logged write | 100,000 partitions mean 100,000 renewals, though nothing happens. A gateway would hold the state of consumers that may call another gateway next. |
| **Each node gives keys to those who ask** | Chosen. There is no membership, no rebalancing and no message for an idle partition. A consumer has one connection for each loop that leads anything. |

A node says once that it has something, and the consumer then takes as much as it wants now. Pushing against credits saves that round trip, but with 400 nodes a consumer that wants 100 events would be holding 40,000, each with its time running.

The price is that consumers reach nodes directly. One that is cut off from a primary gets nothing from it, although its calls would be relayed.

## The position

One cursor for each partition cannot pass a failing event. A list of acknowledged events grows without bound behind one. So the position is a cursor and the keys that lag behind it, each with a cursor of its own. A stuck key then costs one item however many events it gets, and they are read later from its own rows.

Acknowledgements are not logged one by one. With many partitions nearly every event is alone in its partition, so that would double the writes. A position is saved 0.2 s after it moves, and a loop saves at most 1,000 a second. `XACK` therefore does not mean "stored", and the manual says so.

## The id

Cursors of two partitions are equal about five times a second at 100,000 events a second, since they differ only in six random digits. Mixing in a hash would still repeat about a hundred a day. The id instead ends with the 32 bits that choose the key's partition. So ids of different partitions always differ, a restore into more partitions changes none, and any gateway can route an `XACK`.

## Failing events

| Option | Why not |
|---|---|
| Stop the key until an operator acts | Its events would need a bound of their own. Failed timers and messages do not stop their key either. |
| **Copy the event into a row, and go on** | Chosen. A retry is out of order, and says so. |

A Redis client cannot report a failure, so a missed time counts as one. A consumer that crashes on one event fails its whole batch, which is why the third attempt goes alone.

## Retention

Holding writers back for a group that nobody reads would turn a forgotten group into an outage. So unread events stay for a bounded time, and not at all on nearly full disks, and the write that removes them counts them.

## After a recovery

The position goes back with the events, so the partition cannot know what had been delivered. A consumer could know, but only with a cursor for each partition that outlasts its restarts. Instead the partition counts its recoveries, and the group's row holds how many its consumers have heard of. That also tells of a recovery that took nothing back, and [outlasts a switch](bugs/switch-hides-a-recovery-from-a-group.md).

A recovery can take back the group's creation. The partition of the group's name says whether it exists, [or any other while that is down](bugs/consumers-await-the-home-partition.md), and consumers put the row back wherever else it is lacking. Nothing tells a lost group from a new one, so a new row has heard of no recovery.

## What it costs

`checks/bench/consumers/run` with three nodes of one core, and the writer and three consumers together on a fourth. Data was in memory, and the machine was overloaded by other work, so these are single rough runs. Times are from a write's answer to its handler.

| Case | Writes/s | Median and p99, ms |
|---|---|---|
| Java, 48 partitions | 5,000 | 0.7, 8.3 |
| Gateway, 48 partitions | 5,000 | 0.9, 11.5 |
| Java, 3,000 partitions | 5,000 | 0.9, 12.8 |
| As fast as it goes, no group | 43,000 | |
| The same with the group in Java | 32,700 | 16, 56; done 21 ms after the last write |

The last row does not show whether the nodes or the shared core lost that quarter.

## What went wrong

- A handler got a key's second event after its first had failed, in 3 of 179 explored seeds. An answer that came late was cut at the number that the caller wanted, so the rest of the key came in the next batch. Handlers now get a key's events together.
- The first design let a key go on as soon as its event was given up. A failover before the save would then have delivered that event after its successors. Writing the checker's rule showed it, and the key now waits for the commit.
- A consumer that kept crashing took innocent events with it. They were delivered alone, but the client had fetched several and shown only one. It now stops at such an event, and gives back what it has not shown.
