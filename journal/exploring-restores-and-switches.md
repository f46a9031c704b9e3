# Exploring restores and switches

**Problem.** No seed drew a restore or a `for-each`, and none drew a switch beside a partial `recover`.

| Option | Verdict |
|---|---|
| Draw them in `sim --explore` | Its scenarios and checkers know one cluster, and the code of a restore lies above it, in `cli`. |
| Model the restore in the test | The bugs have been in the real archive's times and cuts. |
| Random runs on real processes | They do not replay. |
| **A test in `cli` that uses the emulated regions** | Chosen. `ArchiveWriter` and `RestoredRows` were split from their threads, so that the real files and steps are used. |

`Saver`, `Archiver`'s threads, `Restorer`'s phases and `ForEach`'s listing are still tested only on real processes.

## What it gave

It showed [two faults of `for-each`](bugs/for-each-believes-partition-0.md) in its first 16 seeds, and confirmed a [loss of messages](bugs/restore-loses-messages-after-an-unseen-recovery.md) in one seed of 100. After those fixes, seeds 1001 to 1150 passed in all three ways. The first 16 seeds find each of the four bugs in `checks/planted/moving/`.

No seed showed the two ways in which a forced switch lost messages after the source's `recover`: [their marks](bugs/restore-drops-revived-messages.md), and [the full copy](bugs/full-copy-drops-kept-messages.md).
