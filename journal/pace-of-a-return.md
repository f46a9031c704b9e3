# The pace of a return

## The problem

A node that returns to 7,200 partitions should cost a write at most 0.2 s, and be a member 10 s after it is up. The two aims pull against each other, since the survivors have little time to spare. Admissions were meant to be [staggered](leaving-and-returning.md), but their turns had passed during the replay, so all learners joined at once.

## What was chosen

1. **Learners join at a pace, from when they are ready** (`JoinTurns`). For 7,200 that takes 0.7 s, or 5.7 s while the primary's writes take over 40 ms.
2. **Reading old entries rests** while a failure's changes are under way, for at most 2 s.
3. **A configuration that only adds a node starts no `Arrears`.** A push of over 128 did, and calls then queued as after a failure.
4. **A node that is just back gets time to dial.** Its missing connections were taken for a cut or for a deaf leader, and each kept it out for a second longer (`ReturnTest`).

## What they gave

Three nodes of two cores, in the same runs as [the backfill's](backfill.md#what-it-gave), of which the first pair was starved by its host. Longest write wait at the return, in ms:

| Away for | Requests/s | Before (b8c1dca1) | After (00cb3743) |
|---|---|---|---|
| 30 s | 40,000 | 15,684; 256; 207 | 1,414; 116; 140 |
| 15 s, until 2 s after it is up | 40,000 | 33,883; 179; 140 | 193; 102; 89 |
| The same | 80,000 | 54,001; 275; 620 | 29,121; 105; 89 |

After 30 s away, the node was a member of everything 14 and 12 s after it was up, and now 7 and 11 s. In the starved pair neither was when the run ended. The builds differ in much else too.

Changes 1 and 3 were timed alone in the emulator, one seed each. A node is away for 4 s, and the times are how long partitions lacked a copy:

| | 7,200 partitions, 50,000 writes/s | Its longest wait | `ManyPartitionsTest`, whose limit is 7 s |
|---|---|---|---|
| No turns | 7.66 s | 46 ms | 6.27 s |
| Turns over 1.4 s for 7,200 | 8.82 s | 38 ms | 6.75 s |
| That, without change 3 | 8.81 s | 35 ms | |
| **Turns over 0.7 s** | 8.13 s | 41 ms | 6.42 s |

So change 3 shows no gain there, and it was not timed alone on real nodes. It stays because calls have no reason to wait for such a configuration. Change 2 has no figure of its own either.

## What did not work

These are single runs at 80,000 requests/s after 30 s away, with the switches of 9e3c00da. The host took 10 to 13% of the time, which left the survivors nothing to spare.

| Side by side | Longest wait, ms | A member after |
|---|---|---|
| Rests and turns; no rest for slow writes, and turns that never slow down | 730; 840 | 19 s; 19 s |
| Rests and turns; no rest for slow writes; no turns | 1,090; 1,420; 1,620 | None in 22 s |

Hurrying gained no time, since the survivors' processors were the limit. The last two waits had begun before any admission, so such runs differ by half for no reason of ours.

## What is left

- Near the survivors' peak, a catch-up makes their collector take a fifth to a third of a core, where it had taken under a twentieth.
- On a real fleet, two nodes that had just restarted could not keep up once their primaries came back, and writes waited 2.7 s. Roles return over about 6 s there. A slower pace was not tried.
