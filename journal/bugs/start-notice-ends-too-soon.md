# A starting machine fell silent before it had knocked

**Found by** exploration: seed 973047065 on `0d893101`. A partition went on alone beside a second machine whose syncs took 0.8 s.

**Cause.** A node [tells the managers that it is starting](alone-beside-a-starting-machine.md) until its stores are open. It then still reads `charter` and `heard`, and those reads queued behind other work on the slow disk. The last notice lapsed 0.4 s before the first knock, and the managers let the partition go on alone in that gap.

**Fix.** The notices go on until the node knocks.

**Tried first.** A story with an evenly slow disk did not show it, since nothing was queued ahead of the reads. The story now stalls the disk at the read of `charter`.

**Test.** `GoingAloneTest.aMachineIsWaitedForUntilItHasKnocked`.
