# A node that was flat out, and kept up, lost all its primaries

**Found by** `SaturationTest.aMachineThatIsFlatOutForAWhileKeepsItsRoles`, after unrelated changes had moved its timing. With other seeds it had failed before them too, in 5 of 8.

**Showed as** a handover of 400 ms, to cure calls that waited 50 to 90 ms.

**Cause.** Such a node's delay hovers around the 50 ms from which it counts as behind, and every moment above them counted in full.

**Fix.** While a busy node holds no peer up, its time counts in proportion to how far its delay is over the limit, and in full from twice the limit.

**Test.** The same, unchanged. Roles moved in 7 of 8 seeds without the fix, and move in 2 of 10 with it, where calls had waited over 140 ms. A node that is 6% slower still is relieved within 6 s in all 10.

**Cost.** A node that is only just too slow is relieved a few seconds later.
