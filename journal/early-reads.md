# Reads that pass uncommitted writes

## The problem

On a fleet of 18 nodes with 1,350 partitions, at 60% of its peak, counting a user's unread messages took 42 ms at the median. A write took about as long, and the bare path 9.
We took that for a queue at the primary. It was the commit: a read was held until all writes that its partition had run were committed, and a partition with 400 writes a second always has one.
So every read waited for the slower backup. One waited 15 s behind a zone's cut, for writes to other users.

The rule had a reason. A service may keep a cache in its fields, and a read may find an uncommitted write there.

## The limit

A read need wait only for the writes whose changes it has seen. With thousands of users in a partition and a few dozen writes pending, most reads have seen none.

## The rule

A read notes each group that it reads, and waits for the last pending write that may have changed one. It uses the same bits that tell which writes to lay over the stored rows. Beyond 1,024 pending writes, the older ones count as seen.

That holds only if the rows are the one way from a write to a read. `FixedFields` proves it when an instance is made: every field is final, and holds a primitive, a string, something that the framework gave the constructor, or an object of the service's own that passes the same test. A constructor may not use the store, so no such field shows a write.
Everything else waits as before: any other service, a `KeyState` or `HeapState`, a read that fails or lists groups, and the framework's own reads.

The answer is still linearizable. The rows that it read are the same with and without the writes that it passed, none of which has been answered.
Static fields are not looked at. They are shared by all partitions and replicated to none, so the wait never made them safe.

## What it gains

The wait was switched off and on at random every 0.3 s, [within one run](less-on-the-loop.md#method) of 90 s on an idle machine. That switch held no read at all, so the rule gains somewhat less.

| `many-users.toml` at its peak | More writes, % | Error |
|---|---|---|
| 225 partitions | 5.0 | 1.0 |
| 7,200 partitions, alone | -0.7 | 1.5 |
| 7,200 in 48 streams; in 225 | -0.5; 0.8 | 1.1; 1.0 |

Those callers keep 2,048 calls open, so a read that returns sooner makes room for a write. No work is saved, and an open load's writes gain nothing. Among thousands of partitions few reads were held in the first place.

## Other designs, not built

| Design | Why not |
|---|---|
| Run reads on the committed rows only | A read would miss its caller's own earlier write while that is open, which it sees today. A cache in fields would need a second instance. |
| A mark by which a service says that it has no cache | A wrong mark gives wrong answers, and only at a failover. |
| The same for `KeyState` | A key's instance shows only that key's writes, so it could work. A cached instance reads no row, so it needs a rule of its own. |

**A wrong guess:** that a constructor might read a pending write into a final field. We built a guard for that, and its test showed that such a class is refused.

## Tests

`HeldReadsTest`, `EarlyReadsTest` and `FixedFieldsTest`. The rule changes the timing of nearly every trace, and many stories and guards hang on a seed. So the emulator follows it only with `early_reads`, which three in four seeds above 10,000 draw. **The older stories still run with the old wait.** Real processes always follow the rule.

About 1,800 seeds above 860,000 found no wrong answer. Two failed in other ways, and do so without the rule and on 4ad75f803 too. A build that holds no such read failed 3 of the first 23 seeds.
