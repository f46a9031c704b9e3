# The memory store is behind the first release

## The problem

Since [only the primary runs a write](primary-only.md), the memory store has lost a third or more of its peak. The aim had been to go the other way, to 1.2 times Aeron Cluster.
All figures are of `cost-per-write.toml` with two clients, on virtual machines of 8 cores whose hosts were busy.

## Wrong guess: the second thread

I took the hand-over to the worker for the loss. As a bound, each batch ran on the loop instead, which no longer survives an endless call.

| After 35 s of warm-up, writes/s | Machine A | Machine B |
|---|---|---|
| Before | 253,276; 249,811 | 297,053; 226,285 |
| With the changes below | 268,762; 284,216 | 291,265; 329,488 |
| And on the loop | 266,691 | 274,346 |

It gained nothing, so I did not build backups that apply on the loop, or a loop that moves to another thread. The bound kept the queue's tasks, so it does not show what removing those would give.
One loop in place of two gave 240,561 against 289,639, and `turn_gap=0s` 236,556, in single runs.

The cost is in the work itself. A primary runs a write, encodes its changes, keeps them pending and then applies them, and so visits its rows twice, milliseconds apart. Every replica makes a task for each entry.
In a profile, the loop and the worker took about 40% of a node each, and no function over 3%.

## What was kept

- A get finds a pending row in the newest write that changed it, within 1 KB of searching, and builds the layer only otherwise. Building it fell from 7.2% of a node to 0.9%, and the search takes 3%.
- Pending results are indexed only once a request's number is not its client's highest. The index had taken 4%.
- The worker fetches a batch's entries into its cache together.

They were measured only together. The worker's time fell from about 1.05 times the loop's to 0.85, and the rate rose in three pairs of four, by 13% on average, which is within the noise.

## Where it stands

| One machine a row: writes/s (p99, ms) | 6bfe78a | Now | Ratio |
|---|---|---|---|
| A | 415,234 (25) | 274,675 (35) | 0.66 |
| B | 310,038 (30) | 207,331 (44) | 0.67 |
| C | 278,167 (32) | 176,131 (51) | 0.63 |

**The loss was not won back, and no physical limit was shown.** Not tried: one replicated stream for each copyset, handing the worker whole runs of entries,
and a primary that changes its rows in place with an undo log, so that it visits them once.

[A later attempt](whole-runs.md) built the last two.
