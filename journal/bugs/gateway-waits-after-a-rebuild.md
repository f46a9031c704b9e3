# A gateway waited 19 s after a rebuild, once

**Found by** [the check of 00cb3743](../independent-check.md), on overloaded cores. The cause is unknown, and nothing was fixed.

**Tried.** In the emulator, two or all managers lose their disks, the primary restarts while a gateway's write waits, and the partition is recovered. With 20 seeds, the write was always answered within 2 s of a typed client's.

**Tests.** `GatewayAfterARebuildTest` keeps two of those runs. `checks/audit/known-issues` repeats the episode on real processes, and accepts only a wait.
