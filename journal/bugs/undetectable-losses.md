# Losses that nobody can detect

These are **real losses of acknowledged writes**. They lie outside the assumptions of P1, and were not fixed.
In each, everything that is alive sees exactly what it would see with an intact disk, where P4 demands service.

| Seed | File in `regressions/` | What happens |
|---|---|---|
| 6240 | `unwitnessed-rollback` | A disk is rolled back over a time in which the managers were down, and the only other member never returns. |
| 22282, 1016810 | `unwitnessed-rollback-of-an-heir`, `heir-rolled-back-by-one-write` | An heir's disk is rolled back with no witness alive, and the fresh stand-in has no base yet. |
| 1046660 | `last-write-damaged-while-alone` | A node goes on alone. A bit flips in its last batch 3 ms after the sync, and it is killed at once, so the batch looks torn. `min_copies = 2` prevents this one. |
| 10503164 | None | Three bits flip in a primary's last batch 12 ms after the sync, before any heartbeat has carried its mark, and it is killed. Its only backup then fails for good. The excuse covered only nodes that were alone, and was widened to what the promises say. |

The emulator recognises these (`Rollbacks`) by [a rule](../../docs/exploration.md#the-one-excuse) that has been narrowed once. At first it
ended a run as soon as a disk was trusted whose rollback the managers had missed: about 1 seed in 200. That also passed runs
in which a peer held the mark, in which the fresh stand-in had its base, or in which nothing was lost at all. It now waits for a
committed write to be really gone, and asks who could have known. Of 6,000 seeds, 2 then ended early.

Who knew is judged by time, not by looking at the marks. Otherwise a system that never sent or stored one would excuse itself.

Our first test for "really gone" was a new term that commits at or below the old commit point. It missed two cases: a first commit that
covers the opening entry and hundreds of queued writes, and old uncommitted entries that come back in place of the lost ones. The test is
now on the entries as they are applied. The seeds above no longer meet their losses, since timings have moved; `RollbacksTest` scripts one.
