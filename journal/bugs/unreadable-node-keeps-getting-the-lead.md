# A node that could not read its store kept getting the lead

**Found by** a tester, on real processes. No release had it.

**How it showed.** Reads gave EIO on one of three nodes. There were 607 reconfigurations in 40 s, and 23 of 2,365 reads were dropped beside two sound replicas.

**Cause.** A replica with unreadable rows stays a member, and hands over if it leads. The balancer saw a node without primaries, and gave them back.

**Fix.** A node that has reported a failed read in the last minute takes part in no voluntary change, and others are preferred as primaries. Heeding only its latest report left 94 reconfigurations, since each fresh copy looks whole until it is read.

**Tests.** `DamagedRowsTest.aNodeThatCannotReadItsStoreIsNotGivenTheLeadAgain`, which counts 649 handovers without the fix.

**Cost.** That node's partitions are not rebalanced meanwhile. After a quiet minute it is tried again, which can cost a few handovers. If it must lead all the same, it can still drop calls before it hands over. The managers know such a report by the start of its reason, as the released format has no field for it.
