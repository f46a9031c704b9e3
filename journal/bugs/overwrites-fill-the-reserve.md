# Overwrites filled nearly full disks to the end

**Found by** a tester, on real processes.

**How it showed.** After 300 to 570 MB of overwrites on disks of 1 GB, two or all three nodes were out, and hardly a delete was answered.

**Cause.** An overwrite counted as free, but its old row stays until a merge, and merges came only at 50 to 90% growth. Each merge could also take half of the free space, whatever the others and the memtables were about to write.

**Fix.** When space is short, partitions and shared files are rewritten once they waste their share of half the free space, file by file. Merging sooner did not suffice by itself: the disk still filled, as a shared file goes only with its last run. Merges leave room for each other and for flushes. Below half of its reserve a node reports `Room.CRAMPED`, and its partitions take only writes that shrink them. That constant waits for feature level 2.

**Tests.** `SpaceTest.overwrittenRowsAreMergedAwayBeforeTheDiskIsFull`, and `neitherMergesNorMemtablesUseUpWhatIsLeftOfADisk`, which is back at 600 KiB. Both fail without the fix. `DiskSpaceTest.theLastHalfOfItsReserveIsKeptForDeletes` covers the refusal.

**Cost.** A disk that is short of space writes more: at worst a partition is rewritten for each 2% that changes. Overwrites are dropped while merges are behind.
