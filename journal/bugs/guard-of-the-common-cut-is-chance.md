# The guard of `restore-cuts-through-messages` rests on chance

**Found by** `checks/planted/guards`, in one run of three. The product was right, but the test passed with the bug planted.

**Cause.** That bug shows only if the partitions' archives end on different sides of a delivery, which real timing decides. One stream for each node has probably brought their ends closer.

**Not fixed.** The test now makes six backups where it made two, which only makes a miss rarer. It should build an archive with such ends itself.
