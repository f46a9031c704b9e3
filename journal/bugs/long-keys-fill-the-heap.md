# Long keys filled the heap through the roots of runs

**Found by** a tester, on real processes.

**How it showed.** 3,000 keys of 60,000 bytes in 3,000 partitions ended nodes with heaps of 200 MB.

**Cause.** Each run that was searched kept its root on the heap, and a root has two whole keys for each pointer.

**Fix.** A root of over 1 KiB is read through the block cache.

**Tests.** `GroupRootsTest`.

**Cost.** A copy from the cache for each search of such a run. Pointers still hold whole keys on the disk.
