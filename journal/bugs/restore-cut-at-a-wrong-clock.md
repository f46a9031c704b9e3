# `restore --at` dropped 300 of 360 writes and exited with 0

**Found by** a tester of the operator's tools, who booted one node with its clock an hour ahead while an archive ran.

**Cause.** The cut was before the first *entry* after the time. A node that has heard too few peers puts its own time on the entries that open its terms.

**Fix.** `ArchiveCut` counts only writes that ran. A write can have a wrong time too, so it reads on, and refuses a time across which the writes step back by over a second. A smaller step shows in the time that `restore` prints. A partition's last write has no later one to contradict it, so the archive now records when each block arrived, and a time is refused if the two clocks put a write on different sides of it and differ by over a minute.

Going by the archive's clock alone was rejected: nothing tells which clock was wrong.

**Cost.** Backups have format 2. A restore reads the archive once more. A clock that is wrong by less than a minute on a partition's last writes goes unnoticed. A `restore --at` that the previous release began must be given up and repeated, since it may have cut elsewhere.

**Test.** `ArchiveCutTest`.
