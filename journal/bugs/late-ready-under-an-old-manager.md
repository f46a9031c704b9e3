# Restarted nodes were late to be `/ready` under a manager of e2c9c0e7

**Found by** a tester, on real processes: 22 to 42 s, and once over 60 s. It is no bug, and the releases play no part.

**Cause.** The test had killed the same nodes again and again. A node that returns from being down is on probation, which doubles from 1.25 s to 60 s, and is forgotten after five quiet minutes. It gets no copy meanwhile, and so is not ready.

One of three nodes was killed six times under a light load, each time 2 s after it was ready. These are the seconds from its start until `/ready`:

| Manager | Nodes | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|---|
| e2c9c0e7 | e2c9c0e7 | 3.7 | 4.5 | 7.0 | 11.6 | 21.5 | 41.9 |
| e2c9c0e7 | 771097b0 | 3.6 | 4.5 | 7.3 | 11.8 | 21.9 | 42.1 |
| 771097b0 | 771097b0 | 4.3 | 5.6 | 7.0 | 12.0 | 21.7 | 42.0 |

**Wrong guesses.** A mismatch of reports: planned restarts under the old manager took 2 to 3 s. Slow copies: two killed nodes with 120 MB each were ready in 3 to 5 s.

**Change.** The manual now tells of the delay.
