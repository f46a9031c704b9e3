# A small disk with the memory store filled up as it caught up

**Found by** a story that had only been run with the disk store.

**Cause.** The managers do not recall a node whose partitions have outgrown it, by the sizes that the others report. Those counted only checkpoints, and on a roomy disk nearly all new rows were still in the log.

**Fix.** The memory store counts its rows on the heap. What exceeds its files is reported too, up to the size of the log.

**Test.** `DiskSpaceTest.soDoesOneWithTheMemoryStore`, which was marked as failing.

**Cost.** The heap's pages have slack, so such a node looks somewhat fuller than it is.
