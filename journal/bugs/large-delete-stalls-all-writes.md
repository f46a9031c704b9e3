# A line of large merges stalled all writes

**Found by** a tester, on real processes.

**How it showed.** After 40% of 1.4 GB was deleted on a slow disk, every write waited 25 s.

**Cause.** A partition that waited for a large merge got no small ones, and piled up runs until the whole store held writes back.

**Fix.** It stands in both lines, and keeps its place in the long one while its upper runs are merged. That alone only put the stall off by 80 s, as runs of 16 MB piled up instead. So a partition with many runs also goes to the front, and merges of over 256 MB and over 4 GB have lines of their own.

**Tests.** `SpaceTest.aBusyPartitionBehindALineOfLargeMergesHoldsNoWritesBack` and `aPartitionWhoseRunsPileUpPassesALineOfLargeMerges`.

**Cost.** Those upper runs are written once more.
