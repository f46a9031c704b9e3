# The model blames a timer that a recovery brought back

**Found by** exploration: seeds 1200019262 and 1200035530 of `e5ada9a3` report a firing as not linearizable.

**Cause.** In the second seed, a write ran uncommitted in one term and again in a later one. `recover` then went on from the node with the first run. `Deployment` gives the model the clock of the run with the higher term, so the model's timer has another time, and the real firing does not match it. The cluster's answers are right.

Taking the run that was applied last made both seeds pass, with no change to the product.

**Not fixed.** That rule is wrong too when a deposed primary applies a given-up entry late. `Deployment` should ask `AcceptedLosses` which run survives.

**Test.** `OpenSeedsTest.aTimerSetByARunThatARecoveryBringsBackIsNotBlamed` is expected to fail.
