# What the fixes after release 0.7 cost

Each bug's file in [bugs/](bugs) has its own cost. These are the ones that a user meets. Only the first was timed.

- **The peak is unchanged within the noise.** `checks/bench/many-users peak` ran on tmpfs with inboxes of 5, 25 s of warm-up and 15 s of load, for e98604f06 and 25b39db8b in turn.

  | | Thousands of writes/s | p99, ms | Longest wait, ms |
  |---|---|---|---|
  | e98604f06 | 66, 24, 118, 115 | 64, 175, 37, 37 | 108, 431, 74, 64 |
  | 25b39db8b | 25, 126, 109, 143 | 151, 35, 38, 29 | 247, 63, 59, 60 |

  In the three runs under 100 the host took a quarter to a half of the time that the machine asked for. One run of each build moved primaries with no fault.
- An erasing call is answered after 2 s.
- With streams, the p99 beside a pausing rack is 114 to 169 ms in place of 25 to 62, unless `leave_out` is on. Those are earlier figures.
- A member that misses a large delete takes a full copy, and not a difference.
- A new log keeper copies the kept log once. A node that started empty reads its states once more before it is ready.
- Every node of a `KeyState` or `HeapState` service checks its states once more at the upgrade.
- Backups have format 6, and a running archive lists its objects every 30 s.
- An import leaves up to 80 KB for each file, and asks each of its partitions once before it begins.
