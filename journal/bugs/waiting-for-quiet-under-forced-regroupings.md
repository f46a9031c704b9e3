# A story waited for quiet while the emulator kept regrouping

**Found by** `RegionsWithStreamsTest.aForcedOneLosesOnlyWhatItSays`, seed 4, as "the partitions keep changing".

**Cause.** The test was wrong. `TwoRegions.steadyStatus` waits for three seconds with no new configuration, but the rare branch "streams are regrouped for no reason" goes on after the faults end. This seed takes it at its highest rate: 242 times in the minute of waiting, for 104 regroupings in the two regions. So three quiet seconds were luck. One more request for the status was enough to make the seed pass.

**Fix.** The wait withholds that one branch. All other rare branches, and regroupings that the managers want, go on.

**Tests.** That seed, which fails without the fix.
