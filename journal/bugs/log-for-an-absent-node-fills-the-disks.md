# The log that was kept for an absent node filled the others' disks

**Found by** a tester of disks. With one of three nodes killed and disks of 500 MB, the other two stopped for good. `status` called all three down, and advised `recover`.

**Cause.** Entries for an absent member were kept up to the log's limit of 1 GiB, whatever the disk held. A log that is quite full cannot shrink either, since it must first store its new bases.

**Fix.** The next segment is made when the present one is half full. If that fails, or a flush or a checkpoint does, the node at once drops what it keeps for others, and frees the files. Any failure counts, since Java tells a full disk only by a message in the locale's language. `status` names a node whose last report said that its disk had stopped, and says not to run `recover` for a full one.

**Cost.** The absent node may need full copies, also after a failure that was no lack of room. A disk that is too small for the node's own state and replay still stops it until space is freed. So does a burst that fills the rest of the segment before the next is found missing.

**Tests.** `SharedLogTest.theyGoWhenTheDiskHasNoMoreRoom`, `NodeStatesTest.aStateThatFindsNoRoomEndsTheKeepingOfEntriesForOthers` and `FullDisksTest`.
