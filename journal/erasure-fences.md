# Where an erasure's fence lies

A write from before an erasure must not bring the key back, and a fresh one must not be dropped. A partition can tell them apart only by their dates, and the manual allows each maker's clock to be a second off. Testers of release 0.7 broke the rule in both directions: a clock that was 10 ms fast brought back 19 of 20 keys, and one that was 0.2 s slow lost 50 of 50 fresh writes.

## The two fences

Both were built. The first is the commit "Try an erasure's fence at the erasing write's own time". They share everything but the fence's time and the wait.

| | At the erasing write's own time | A skew after it has run, answered another skew later |
|---|---|---|
| The erasing call waits | Nothing | 2 s |
| One clock, 0.5 s fast: keys that came back | 0 of 20 | 0 of 20 |
| Another caller's clock, 0.2 s slow: fresh writes dropped | **50 of 50** | 0 of 50 |
| Held writes that came back | 0 of 10 | 0 of 10 |
| Fresh writes dropped after the clocks were set back | 0 | 0 |
| Another caller's clock is fast (by reasoning; a test shows the second) | Its earlier write brings the key back | Dropped |
| Others' writes with right clocks, made just behind it | Run | Dropped for 1 s, with an error |

Each figure is one run on real processes. The second fence was kept, since it alone is exact.

No fence without a wait can be exact. A write that is dated 0.2 s before the erasure and arrives after its answer is either an old one from a right clock or a fresh one from a slow clock, and nothing else in it tells which. Closing an erased key until it is reopened would need no clock, but the manual says that keys start afresh.

## What follows from the wait

- **The answer is held after the commit,** so the partition's other writes and reads do not wait. The gateway's replies are in order, so those on the same connection do.
- **A retry must wait too,** also on the next primary. A stored result does not say whether its write erased, and holding every retry of a partition would slow each failover. So a retry waits if its own key's fence is recent.
- **`erase` waits by itself, once.** It has 16 keys under way, so a wait in the node would have made 1,000 keys take two minutes.
- **Order replaces dates** for the erasing caller's later ids, and for `AFTER`. The key's row names the last write that followed, so that a run of them passes, across a failover too. A place in a gateway's chain does not count: a library may resend an old write behind the erasure.
- **`replay` no longer judges fences.** The log has neither a write's condition nor the time at which it was first made, so it takes the logged verdict, and leaves the fences' rows out of its comparison. Those of 0.7 would differ too.

## When a write was made

The client renews the date of an id that has expired and never ran. To have the partition look for an erasure before it answers "expired" would need no new field, but that answer can itself be held up until after an erasure. So a renewed write carries the time at which it was made, worked out from its age on the monotonic clock. Its first date would be wrong whenever it expired because the client's clock was.

## When the time steps back

A fence is never more than a skew ahead when it is set, so one that is two skews ahead proves a step back. To lower only the key that is written would leave each other key 3 s of dropped writes when the time catches up, and to rewrite all rows has no bound. So the partition's one row lists a ceiling for each step, and each key's row says how many steps came before it.

A partition that takes no write before the time has caught up never sees the step. Telling it would take a write in every partition at each step.

Nor would that make erasure exact. Let a key be erased at time T, and the time then step back and come to T again. A write arrives whose id is dated just before T, and which the partition has never seen. It is either fresh, or was delayed since before the erasure, and a UUID has the same bytes in both cases. So any rule drops a fresh write or lets an old one pass. The two marked tests of `ErasureTest` are the two sides of that, and curing one widens the other. Only an id that names the step behind which it was made could tell them apart, and callers make their UUIDs themselves.

## Costs

A write pays two comparisons instead of one. A retry reads the partition's row once for each instance. An erased key's row is about 20 bytes longer, and a renewed write 8. A primary of 0.7 holds no answer, so this fence [waits for level 4](bugs/erasure-in-a-roll-is-answered-early.md).
