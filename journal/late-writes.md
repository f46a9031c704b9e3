# Late writes, and writes that name their predecessor

Redis libraries do not resend in order, and a server cannot see a write that has not reached it. So there are two rules.

**By default an inversion becomes an error.** The gateway keeps the latest id of each key on each connection (`WriteOrder`). A write that was made before the connection began, and comes behind a later one, is marked late. The partition gives it its first result if it has one, and otherwise stores the refusal as its result, so that no other copy runs. Writes made since the connection began are exempt, since threads that share it send in any order.

**`AFTER` gives exact order.** The partition runs a write only if it remembers its predecessor. That needs no clock and nothing from the library.

Both need feature level 2, at which an expired id closes its key only to resent writes. The condition follows a `Place` only under a flag of its own, so a request without one keeps its released bytes (`PlaceTest`).

## What failed

- An error code of its own, `LATE`. Programs written to the released manual took it for a lost connection, and repeated the write 427,000 times. It is now a kind of `REFUSED`.
- Comparing whole milliseconds. Lettuce still had 1 of 117,944 writes swapped. `IdRanks` also compares within one, once the ids have shown a counter. Doing that always would refuse most of a resent backlog of random ids.
- Taking shared leading bits for a counter. Random UUIDs whose first 12 bits are always zero were then refused though in order, which `PlannedStopTest` showed now and then. A counter further back now needs some 20 rising pairs.
- Letting any expiry make the rest of a key's writes late. With shuffled resends, a write with `AFTER` was refused because its own successor had expired.
- Remembering every read that has an id. A program that gives a read and a write the same id would have lost the write. A read now asks for it with `AFTER`.
- Judging only ids from before the connection. A second tester had node-redis time a command out on a connection that never ended (281 of 2,500 writes out of order), and hid Lettuce's resends behind a clock that was 0.8 s fast. Both look like threads that share a connection. So old ids are judged only for node-redis, and the first second only for a clock that is plainly fast.

## What remains without `AFTER`, and why

- A write that the library drops, as ioredis does with the rest of a pipeline. The gateway gets A and then C, as from a program that never made B, which `GatewayRestartTest` shows with the real library. To refuse C would refuse every resent write that has not run. The program gets an error for B, and its repeat gets `REFUSED LATE`.
- A late write on another connection than the one that overtook it. A UUID names no sender, so it looks like the write of a second client.
- A resend within milliseconds, dated by a clock that is fast by less than 0.1 s.
- A swap within a millisecond, of ids that are random or have not yet shown otherwise.

## Cost

Threads that share a connection and a key can get a false refusal for writes that they made during an outage: 16 threads of Lettuce got 14 in 215,601 writes and 12 restarts of the gateway. So can prefetched ids that are used out of order after a reconnect, or at any time with node-redis. So can threads with a fast clock in a connection's first second, and a shuffled backlog on more keys than the whole gateway [has room for](bugs/backlog-on-many-keys-is-late.md). Random ids pass for counted ones on under 1 of 1,000 reconnects with a backlog (`IdRanksTest`).

## Real libraries

`checks/bugs/callers/libraries-keep-the-order` runs five at their defaults, side by side on four cores. In 57 s they meet two SIGTERMs, three kills, a gateway that is away for 12 s, and nodes that pause for 7 s. In one run, no write was stored out of order or twice:

| Library | Writes | Refused | Writes with `AFTER` | Refused |
|---|---|---|---|---|
| ioredis 6.2.0 | 111,712 | 0 | 113,976 | 0 |
| node-redis 6.4.0 | 112,440 | 0 | 114,452 | 0 |
| Lettuce 7.9.0 | 61,746 | 9 | 53,648 | 0 |
| Jedis 8.0.2 | 51,200 | 0 | 45,400 | 0 |
| redis-py 7.4.0 | 49,000 | 0 | 36,100 | 0 |

Any refusal would have been false for the three that resend in order, and with `AFTER`. The script does not tell whether Lettuce's nine were. redis-py 8 was not run, since conda-forge does not have it.

Two runs had an outage of 65 s, which is beyond Lettuce's time-out. Without `AFTER`, node-redis got 28 and 10 refusals, and Lettuce 1,455 and 1,484. In the second, 2 of Lettuce's 43,048 writes were stored out of order. A later run [traced such swaps](bugs/swap-within-a-shuffled-millisecond.md). With `AFTER`, the second run had no refusal and no swap. The first had 90 swaps with Lettuce, whose program then gave a write up after 100 tries and let its follower say `AFTER NONE`.

## Behind an expired write

Only the partition sees both an expired write and the rest of its pipeline on a new connection. So it still closes the key, but only to ids that the gateway marks as made before their connection began ([the bug](bugs/resent-write-passes-an-expired-one.md)).
