# Nothing said that a held-back level leaves writes on one disk

**Found by** a review of release 0.7.

**Cause.** Nodes of 0.6 cannot follow a log keeper, so below level 3 a last node acknowledges alone. `status` said so only once it had happened, and the manual advised leaving the managers on the old release for a while.

**Fix.** The warning that names who holds the level back now says what that risks, and the advice is gone. The limit itself ends with the roll. A leading manager of 0.6 cannot warn.

**Test.** `LogKeeperTest.andStatusSaysSoWhileThatLevelIsHeldBack`.
