# A dry run of `recover` described a stream that had served again and ended

**Found by** exploration, seed 202703010120. No release had it, and nothing could be lost: accepting that dry run was refused, since the stream's number had gone.

**Cause.** The inspection waited for a slow node. Meanwhile the members came back, and the stream was divided. Its nodes then called their copies unusable, and the dry run offered what one of them held from before an earlier regrouping.

**Fix.** A dry run is refused if one of its streams has ended during the inspection.

**Test.** `RegroupingTest.aDryRunOffersNothingOfALogThatHasEndedMeanwhile`.
