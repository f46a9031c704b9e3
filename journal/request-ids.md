# Remembering request ids

## The problem

Every write is checked against its partition's remembered ids, on every replica. Two shapes of load pull in opposite
directions. On three nodes, four clients keep thousands of writes open, and the check must cost a small part of 2 µs.
In the fleet, 400 clients touch each of 900,000 replicas about once, so the emulator holds 45 million remembered writes
and their size matters most.

## Options

Measured on one thread with a throwaway harness: 225 partitions drawn at random, four clients, 20 writes unconfirmed.
The machine was heavily shared, so the times are CPU times and vary between rounds.

| | Time a write | Memory |
|---|---|---|
| A `LinkedHashMap` from id to result, held for the window | 260 to 324 ns | 138 B for every write in the window |
| One packed array a client: a floor, and the unconfirmed results | 72 to 124 ns | Under 200 B for a busy client, whatever its rate; 99 B for a client's only write |

At 500,000 writes a second the map would hold 20 GB after the five-minute window, so the floor is a necessity. The
packed array was chosen over parallel `long[]` columns with an overflow list for each client. By arithmetic those would
save a third of the 99 B, but they need two paths through every operation. A new sequence is above the client's highest,
so the common case searches nothing; a retry scans that client's results.

I had aimed at tens of nanoseconds. The figure includes making the entry, and about two cache misses that no layout
avoids when consecutive writes go to different partitions.

## Eviction must not depend on the table

A replica that has loaded a checkpoint has a differently arranged table from one that has not, and both must give the
same answers. So there is no evict-the-oldest step. A sweep visits every client, four times a window by logged time, and
its outcome is a maximum, which has no order. A test runs random histories under jumping clocks twice, once with a
restore every 37 writes, and compares every answer and the final bytes.

## Bounds

"Evict only after the window" cannot bound memory in two cases.

- **Ids from the future** cannot be evicted, because that would lift the horizon over everyone else. Refusing them all
  would let one primary with a slow clock refuse every client. They are accepted while the table is under 8 MB, and
  beyond that get the retryable refusal. They never cause the early eviction below.
- **A flood of ids that are never confirmed**, as when every request brings its own. Above 16 MB a partition halves its
  window until it fits, but not below 2 s. This departs from the rule, and is safe: the horizon rises with it, so a late
  retry is answered "expired". Refusing new writes instead would have capped such a partition at about 750 writes a
  second.

## A bound for the node

That bound is for each partition, since only a partition's own log may decide its answers. So 28,000 short-lived clients, each leaving its last ids in most of 225 partitions, killed nodes with a heap of 512 MB.

We considered logging a share of the node's room with each term. That needs a new entry format, is wrong once the node has more replicas, and would expire a busy partition's ids while the node had plenty of room.
Instead a node weighs all its ids. Above an eighth of its heap it halves the window that it has room for, twice a second down to 2 s, and says so in its heartbeats. Each primary logs the shortest window among its replicas,
with the kind of entry that opens a term. After 30 calm seconds the window doubles again.

Ids age only by logged time, so an idle partition would keep them all, and hold its node at 2 s for good. A primary therefore adds an empty entry with each change. The first test showed that this is not enough: ids that were
younger than the window at its last change stayed. One more entry now follows when a partition has been idle for a whole shortened window.

## Ids out of order

A client that confirms nothing, as a gateway's callers with `NEWID` do, keeps all its results for the window. An id below its highest was searched for in all of them.
`HeldSequences` now keeps a set of the sequences of such a record, made at the first need and dropped at each sweep. Nothing stored changes, and only a true repeat is still searched for.

| Ids held, shuffled in eights (one thread, busy machine) | Before, ns a write | Now |
|---|---|---|
| 1,000 | 1,223 | 579 |
| 10,000 | 11,335 | 364 |
| 100,000 | 112,814 | 250 |

A sorted record would have needed a new format, since results differ in length and are evicted in the order applied.
