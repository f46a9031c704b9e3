# The guard of `restore-cuts-through-messages` rested on chance

**Found by** `checks/planted/guards`, in one run of three. The product was right, but the test passed with the bug planted.

**Cause.** That bug shows only if the partitions' archives end on different sides of a delivery, which real timing decides. One stream for each node has probably brought their ends closer.

**First try.** Six backups in the place of two only made a miss rarer, at 40 s each.

**Fix.** `CommonCutTest` builds archives with such ends itself, in under a second, and `MessagesTest` makes two backups again.

**The other guards.** `restore-keeps-the-marks` had the same guard, which needed a delivery before the backup and a message on its way. `RestoringTest` now guards it. The rest run in the emulator or on one thread, but for `unsent-answers-unbounded`, whose clients never read, and `hoarding-call-raises-the-alarm`, whose steps wait for each other.
