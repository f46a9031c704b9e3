# Only a cursor that the cluster gave promises no gap

**Problem.** The manual started a gateway's reader from `TIME`, and promised it no gap. A wall time is no position in a stream. Four bugs had come of that, each mended with a margin or a wait, and a forced switch could still skip events.

It was suspected that a step back of all clocks by under a second does too, since the cluster follows such a step. It does. In `XreadTest.itLeavesNoGapThoughAllClocksStepBack` all clocks step back by 0.9 s, and a reader from `TIME` misses the next event. A reader from a cursor gets it, since a partition's cursors only rise.

| Option | Result |
|---|---|
| Make `TIME` err early by a second more | It covers one step and no two, and no standby's skew. Every reader gets a second of old events. |
| Let `TIME` raise a floor in each partition | A write to all partitions for each call. |
| `XINFO STREAM` or `XREVRANGE`, as in Redis | Libraries parse fields that we would have to invent, such as the length. The last kept event is no cursor for now once it has expired. |
| **`NOW KEY...`**, as Java's `events.now(key)` | Chosen. One linearizable read for each key, in batches. |

A start at a time stays, as approximate.

## What went, and what could not

Both waits of a switch went: up to 10.5 s in a forced one, and up to 1 s in a planned one, during which nobody served.

We expected two more classes to go, and were wrong:

- `SplitClockEvents` also keeps events from expiring early after the clocks were split. Without it they would be lost.
- `TimePoll` also serves `$`, when a key's partition is silent as the command comes. Without it, `$` would mean the end of the failover, and pass over what was written meanwhile. Refusing such a command instead would give every blocked reader that begins in a failover an error.
