# Writes that could not commit used up the reserve

**Found by** `OpenSeedsTest.noPartitionWaitsForANodeWhoseDiskHasStoppedForBeingFull`, at seed 4200404301 of one build.

**How it showed.** Two disks of 30 MB filled to the last byte, and their partitions served nothing for over 15 s.

**Cause.** A write that is dropped for lack of space still has its command logged. A nearly full primary whose backup had lost power went on logging those for seconds, and the log cannot trim what has not committed. The backup was sent all of them when it returned.

**Fix.** While a partition may not grow and its oldest write has waited 50 ms, commands over 1 KB are turned away unlogged. Clients send them again. Smaller ones, such as usual deletes, are taken as before.

**Test.** `DiskSpaceTest.droppedWritesThatCannotCommitDoNotUseUpTheReserve` fails without the fix.

**Cost.** On disks that are both slow and nearly full, large overwrites take more tries.
