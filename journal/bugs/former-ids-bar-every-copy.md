# One flipped bit in replaced request ids barred every copy

**Found by** a tester of release 0.7.

**How it showed.** A bit flipped at the end of a node's oldest run, and the other two nodes lost their disks. Each copy failed, and the partition stayed on one node.

**Cause.** A run that fails its checksum is rebuilt for the next try, by itself. So the rewrite took its ids for the newest, and read them. The node then rightly found that it did not need them, and forgot the flaw.

**Fix.** A copy rebuilds only the newest run's ids.

**Cost.** None.

**Tests.** `DamagedRowsTest.requestIdsThatANewerRunHasReplacedBarNoCopy` and `store/flipped-bit-in-former-ids-bars-every-copy`.
