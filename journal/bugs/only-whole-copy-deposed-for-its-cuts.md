# The only whole copy was deposed for nodes that could not lead

**Found by** exploration, in the scenario of seed 6000022831. Five of 150 timings waited 16 to 21 s.

**Cause.** The primary was cut from all other nodes while its stand-in still copied. The managers blamed it for the cuts and appointed any other holder, which gave up for lack of the state. Each new learner made them forget who had given up, so the role went round and the primary never got to go on alone.

**Fix.** Such a primary gives way only to a member or an intact former that has not yet failed to take over. The learners that a primary goes through no longer reset that memory.

**Tests.** `StandInTest.theOnlyWholeCopyIsNotDeposedForItsCutsAgainAndAgain` saw 6 to 12 terms before. The scenario is in `OpenSeedsTest`.

## Two marks beside it

`no-commit-after-many-faults` was [a copy that kept turning to a paused source](stand-ins-copy-never-arrives.md).

In the scenario of seed 6000129080 the only whole copy paused for good, 6 s into a copy of 30 MB, so nothing could serve. The checker took the stand-in for whole, since it had replayed given-up entries beyond its new base. The scenario passes since urgent copies ignore the pace. The checker no longer counts a given-up entry towards a copy's state. That has no test of its own.
