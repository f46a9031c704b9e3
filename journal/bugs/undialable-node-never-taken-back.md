# A node that could dial, but not be dialled, was never taken back

**Found by** a tester of the [surveys](../surveys.md), on real processes, which caused it. A firewall dropped one node's new connections to another, which did no harm since the other end dialled. After a cut of 14 s between them, the first node's partitions stayed on one disk for good.

**Cause.** A survey only dials, and a machine that it kept missing was never named again. Only a node that is named dials the primary.

**Fix.** A partition that has gone on alone, or may not, names one such machine at every fifth survey.

**What remains.** A partition that had no write during such a cut may go on alone at its first, and has its second copy about 5 s later. A try before that would take the offer away from a waiting write.

**Cost.** While a real cut lasts, each such partition names and drops a learner every 5 s.

**Test.** `CutNodesTest.aMachineThatCannotBeGreetedIsStillTriedNowAndThen`. The emulator has no such firewall, so it asserts the try.
