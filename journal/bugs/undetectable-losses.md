# Losses that nobody can detect

These are **real losses of acknowledged writes**. They lie outside the assumptions of P1, and were not fixed.
In each, everything that is alive sees exactly what it would see with an intact disk, where P4 demands service.

| Seed | File in `regressions/` | What happens |
|---|---|---|
| 6240 | `unwitnessed-rollback` | A disk is rolled back over a time in which the managers were down, and the only other member never returns. |
| 22282, 1016810 | `unwitnessed-rollback-of-an-heir`, `heir-rolled-back-by-one-write` | An heir's disk is rolled back with no witness alive, and the fresh stand-in has no base yet. |
| 1046660 | `last-write-damaged-while-alone` | A node goes on alone. A bit flips in its last batch 3 ms after the sync, and it is killed at once, so the batch looks torn. `min_copies = 2` prevents this one. |

The emulator recognises these (`Rollbacks`), judges the run up to the moment at which such a disk is
trusted, and reports `ended_early`. That was 3 of 600 seeds, before the last two cases were added. Its test is a
little wider than the losses: it also ends a run in which only a peer held the mark, or in which the fresh
stand-in did have its base.
