# Where the time after detection goes

## The problem

With [the oldest calls first](oldest-first.md), the emulator needs 70 ms from a power loss's detection to the last late answer. Real nodes needed 190 to 520, and 1,800 once with the managers' leader.

## What the traces showed

We recorded the timeline, each thread's time, the JVMs' pauses, a profile, and the longest wait by the time at which a write was due. These are power losses on 7d456bfd, one run each on an idle machine of 32 cores. In ms:

| | Three nodes, 80,000 requests/s | Nine, 180,000 |
|---|---|---|
| Detected, with about 15 for the drill to strike | 274 | 264 |
| To the verdict, of which the probe has 15 | 21 | 24 |
| To the committed decision | 37 | 39 |
| To the first commit | 34 | 21 |
| The longest wait, beyond that | 156 | 157 |
| A survivor's loop in the 300 ms after the decision | 229 | 225 |
| of that, reading and taking configurations | 94 | 67 |
| Its optimizing compiler meanwhile | 90 | 60 |
| The longest collection, of a node or the load | 35 | 40 |

A configuration costs 15 to 30 us, and its profile is flat: no method has 3%. About 140 methods are first compiled during a node's first failover, so the oldest calls meet interpreted code.
The emulator agrees once it is given that price. With 8, 25 and 40 us for a change of role, its longest wait is 319, 356 and 424 ms.

So the order of work is no longer the limit. What is left is processor time, and the largest part that could be removed was [the compiler's](compiler-priority.md).

## Smaller changes

None of these was timed by itself on a quiet machine. With them and without the compiler's change, a power loss on three nodes cost 522 and 660 ms, against 525 to 785 before, and a kill 358 against 314 to 362. That shows no gain for a kill, and at most a small one otherwise.

| Change | Evidence |
|---|---|
| A stopped disk is judged on the first complaint, and the node says so at the tick before its limit. | Detected after 510 to 525 ms instead of 530, and judged 3 ms later instead of 15 or more. |
| The classes of a failover are loaded at the start, and calls that have waited share the compiled code of those that have not. | The JVM threw hot code away when it first met such a class. |
| A backup takes a configuration that its primary passes on only before that partition's next entries. | It took each ahead of older calls. |
| A takeover begins at once where writes were in flight. | Their callers are the oldest, and need two commits. |
| The leader reviews a cohort's partitions again after a second, and a new leader plans no moves for 4 s. | Those reviews took three times as long as the decision. The plan took 10 ms of a cold leader, just before the complaints came. |
| A node answers clients' questions about its own takeovers first, and only then sorts the rest of a push. Other backups answer later. | Sorting takes 16 ms. Emulated at 40 us, the order gave 417 against 424. |
| A client does not hurry to a relay once a peer has complained of the primary. With thousands of late partitions it also trusts a primary that answers for longer. | Found by reading. A failover that took over 420 ms got every call twice, and one of over 600 ms two questions for each partition and client. |
| Ticks skip a primary whose configuration awaits its turn. | Ticks took 3 to 5% of the loop. |

The load's JVM also got a larger young generation and smaller compilations. That is no gain of the product's, and its share in the figures above is not known.

## What failed, or was not built

| Option | |
|---|---|
| Counting a takeover as ten calls in a turn; turns that grow more slowly too; no share for work that has been passed over | Emulated at 40 us: 418, 428 and 415 against 417. |
| Deciding while the detection is still running, and committing on the verdict | It would save up to 40 ms. A review changes the placement, so it would need an undo. |
| No probe after an obituary | 15 ms. The managers cannot tell it from a refused connection, and the wait also gathers the deaths of a rack. |
| One configuration for each copyset | It would remove a third of the loop's work in those 300 ms, and is still the way to the floor. It changes every recovery rule. |

## Wrong guesses

- That the leader's case had a cause of its own. A new leader was ready 250 ms after the fault, before the first complaint, and the verdict came when it does without an election. The 2,064 ms did not recur in a first fault, and we do not know its cause.
- That a node which is a full member again is ready for the next fault. In the [final series](../docs/faults.md#dense-nodes-under-load) on three nodes, all 15 power losses and pauses that came 18 s after another node was up again cost 842 to 2,030 ms. The three that came first cost 548 to 705.
  Planned restarts split the same way. That node had led little so far, so its code for leading was probably cold. We have no trace of those runs, and the series never had a kill in that place.
