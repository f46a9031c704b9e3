# Cold reads of large rows ended a node, or read gigabytes

**Found by** a tester of release 0.7, in three ways. 150 reads of 6 MB values ended a node. Six scans for one row of 1.5 MB read 7.5 GB, and got no answer. So did six range deletes.

**Cause.** The bounds counted fetches and rows, and not bytes. Each of 64 read threads took a whole block onto the heap. A fetch looked up to 128 rows ahead, which pushed the wanted one out of the cache. `deleteRange` visited 65 rows to see whether the range was short.

**Fix.** A fetch stops before it has read 256 KB. If the call then misses a large block, that miss knows the block's length, and asks for as much and twice what the call has needed so far. Such fetches take turns by their bytes (`LargeFetches`), and the call keeps the block that it missed. They wait and are not refused, since a timer or message cannot be, and they take none of the small fetches' room. A range with over 256 KB of values is logged as a range. On a nearly full disk the visit goes on to 16 MiB, since what a call frees decides what it may write.

The six scans now read 17 MB, and the deletes 9 MB, each in 0.1 s.

**Cost.** A large row whose directory is cold too misses twice. A cold scan of over 256 KB misses a few times more.

**Tests.** `ColdLargeRowsTest`; in `checks/bugs/store`, `cold-reads-of-large-values-end-a-node`, `cold-read-of-one-row-fetches-gigabytes` and `range-delete-of-large-rows-reads-gigabytes`.
