# A new primary began a write's wait anew

**Found by** seed 940018930 of `d25bd863`, and by a story with two hung disks and a cut.

**How it showed.** In the story, the primary gave up after 7.5 s, and only then did the last good node's 8 s begin. In the seed, the first primary gave way after 1.4 s, and its successor waited 8 s and 4 more for a machine whose start hung.

**Cause.** Only a primary knows how long a write has waited, and nobody told its successor.

**Fix.** A primary that is deposed after a write has waited 1 s or more tells the managers, who pass it on with the offer to go on alone. The successor counts it only if a write came within 3 s of its term's start,
and if its log shows no term between the two, which could have committed. It changes when a partition goes on alone, and no rule for which log is believed.

**Not chosen.** The time in a request id needs no message, but a caller may make its ids long before it uses them.

**Cost.** One small message for each such partition. A primary that dies tells nobody, but P4's time starts again at that failure.

**Tests.** `HungDiskTest.theLastGoodNodeGoesOnInTimeIfItWasABackup` and `OpenScenariosTest.twoNodesCutApartBesideAHungDiskGoOnInTime`. `GoingAloneTest.norDoesAWaitThatALaterTermHasEnded` guards the 8 s.
