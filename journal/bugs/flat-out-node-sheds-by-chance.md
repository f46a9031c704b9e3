# A node that was flat out shed primaries by chance

**Found by** running `SaturationTest.aMachineThatIsFlatOutForAWhileKeepsItsRoles` with ten seeds, of which two failed.

**Cause.** The queue of a node with just as much work as it can do wanders. Once its calls took 100 ms, each second counted in full toward a relief, and 0.6 s is enough.

**Fix.** While its loop is restless and it holds no peer's write up, a second counts in full only from 200 ms.

**Limit.** It is still a threshold. A queue that wanders further gets a relief.

**Test.** The same, now with those ten seeds.
