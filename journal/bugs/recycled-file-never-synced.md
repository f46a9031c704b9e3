# A node gave up an intact disk after a kill and a power loss

**Found by** seeds 61907457 and 60332471 on 6434e623, as an alarm with no damaged disk, and as "gave up its copies for damage that was old". The second had only been wiped. No damage was involved in either.

**Cause.** A process was killed while it filled its next segment with zeros. The page cache kept the file at its full length, so the next boot retired it and later recycled it, without ever syncing it.
The first batch in it named that length. A power loss during that write kept the batch and not the zeros, and a file that is shorter than its manifest says counts as damage that cannot be traced.
The node then counted as having a new disk. Its writes were on its peers, but it cost a full copy of everything, and beside other faults a `recover`.

**Fix.** A file of an earlier boot is synced before it is recycled. That is one sync in the background for each such file.

**Test.** `OldDamageTest.aFileThatAKilledBootNeverSyncedIsNotFoundShortAfterItIsRecycled`.
