# A copy of a running archive could not be restored at all

**Found by** a tester, on real processes. `rsync` exited with 0, and `restore` refused the copy with and without `--at`.

**Cause.** The file that tells the archive's end was copied later than the archive, and so named bytes that the copy lacked. Nothing else told how far the copy reached.

**Fix.** Each block closes with the end of the blocks before it. An archive that ends early is restored with `--at` up to that time. Without `--at` it is refused and the time is named, since a copy looks like a file that damage has shortened.

**Rejected.** Blocks that hold only a time would also date a quiet spell, but earlier releases could not read them.

**Cost.** Eight bytes for each block. A short copy of an earlier release's archive has no such times.

**Test.** `ArchiveCutTest.aCopyThatEndsEarlyServesThroughItsLastWholeMoment`.
