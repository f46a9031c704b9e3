# Deadlines, and refusing an overload

## The problem

At twice the peak, typed clients with a time-out of 1 s got 0 to 43% of the peak, and at ten times nothing. The client sent its oldest calls first, which were about to expire, and nodes ran them after their callers had gone.
With the default time-out, the backlog outlasted the load by up to 29 s. Drills missed both, since their clients never timed out.

Unless a table says otherwise, figures of real processes here are from single runs on a busy machine, and are only leads.

## How a deadline travels

| Option | |
|---|---|
| Wall time | Needs clocks that agree. |
| The time left | Leaves out the wait in a socket or a paused node, which is where calls get old. |
| The client's time, with the node keeping the least difference seen | One step of a client's clock makes every later call seem late, and nothing mends that. |
| **Time since the greeting, by the node's count** | The node repeats its count each second and with a late refusal, so an error lasts one round trip. |

A call that is sent before the greeting has come counts from the dial, so it may begin late by the time that the node took to accept. After a long idle time the first call's deadline is off by the clocks' drift.
The worker reads no clock, so it compares with the time at which its batch was sent. The margin of up to 250 ms before the time-out covers that, and lets the refusal arrive in time to say `REFUSED`.

## What the client refuses

| Option | Why not |
|---|---|
| Refuse once the backlog is a third of the time-out old | A sketch gave 100% and 73%. But with the default time-out the backlog outlasts the load by seconds, and a shorter limit refuses batches and failovers. |
| Newest first | It gives up the longest wait after a failover, and the old backlog still takes the capacity. Not built. |
| Predict the wait from the rate | A cold node is ten times slower than it will be, so a batch that would finish is refused. Not built. |
| **Refuse once the open calls have kept growing** | A burst shorter than 3 s looks like a batch, so with the default time-out it is worked off however long that takes. |

The first form kept the goodput, but left tails of 2 to 5 s. We guessed that lanes on a slow node counted as stalled. Counting the waiting calls by state showed two other causes.
A saturated backup makes its primaries refuse everything for 300 ms and more, so those lanes passed for failed. And 400,000 calls stood in the queue before the client's loop. That queue is now bounded by time, on the callers' threads.

A stack trace was taken for each refusal, on the client's one thread. With it, that thread ended about 250,000 calls a second.

## What exploration found

Overloads were first drawn by making `cpu_write` ninety times dearer. 28 of 100 draws missed their limits, about ten of them only because a node's return costs a wait 4 s later, which the limit for draws with a fault now allows.
But that price falls on the emulated loop, where a real node has a worker, so turns took 1 to 3 s and passed for silence. **That is still open, and no seed draws it.** `cpu_call` slows the worker instead. With calls of 2 ms, every queue that was bounded by a count turned out to hold seconds:

| Added, in this order | Draws that missed their limit | Worst time to settle |
|---|---|---|
| The window shrinks when answers endanger the time-out, and batches shrink when they are slow | 10 of 100 | 29 s |
| A partition's own backlog is bounded by time | 8 of 200 | 29 s |
| One estimate of a call's time for both, which also bounds the batches that carry applying | 2 of 200 | 1.6 s |
| A partition's share of the worker follows it too | 3 of 266 | 30 s |
| A call that has been queued for 1 s is sent back. A new primary had taken 26 s of work before it knew its pace. | 1 of 75 new ones | 12 s |

In that last one a failover hid the backlog for 200 ms, so the client took the overload for over. It now needs only 250 ms of growth to fall back into one.

## What was not deleted

We meant one rule to replace the crowd's share of a socket, `RetryPace` and the windows. None went. A call that waits in a socket is seen by no other rule until its deadline, `RetryPace` is about failures and not load, and the window is what keeps the queue in the client.
The window's least fell from 16 to 4, which [had a price](bugs/refusing-partitions-starve-a-link.md).

## The result

31de97cf against ffbed844, three runs of each in turn, on a machine of 32 cores. The two time-outs and the crowd ran side by side, on cores of their own and one disk. The later commit also has the managers' new rule for load, so not all of the gain is from this work.
Every answer was checked. Goodput over 100% means that the peak, taken with 4,096 calls in flight after 15 s, was not the most that the nodes can do.

| | Before | After |
|---|---|---|
| Peak with the default time-out, thousands of writes/s | 67, 108, 92 | 107, 119, 126 |
| Default time-out, twice: goodput; normal after, s | 142, 105, 101%; 8.3, 14.6, 10.4 | 153, 125, 97%; 0.05, 0.15, 0.07 |
| Ten times | Did not end in the time allowed | 146, 146, 104%; 0.37, 0.49, 0.42 |
| Time-out of 1 s, twice | 24, 29, 35%; 1.2, 1.6, 3.7 | 131%; 0.01 (one run) |
| Ten times | 0, 0, 5%; 2.7, 2.6, 1.3 (under seven times could be offered) | 109%; 0.15 (one run) |
| 1,000 clients with 64 calls each: thousands of writes/s | 155, 157, 190 | 268, 203, 232 |
| Their time to refuse, p99, ms | 672, 844, 844 | 352, 606, 438 |

**Two of the three later runs with a time-out of 1 s gave no figures**: a call of the closed loop before the overload failed, and the benchmark then stopped. That happened in none of the earlier three. The reason was not kept.
A cold node's refusals may shrink a window so far that calls wait in the client for too long. The benchmark now counts such calls and goes on.

The median time to refuse a crowd is 29 to 37 ms. Where its tail is spent was not looked into.
