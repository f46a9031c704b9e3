# An injected yield raised a false alarm

**Found by** exploration, seed 10600006986, and listed as a known issue: an alarm said that no copy in reach has the state, beside a whole member behind a lossy link.

**Cause.** The emulator now and then has a new primary yield for no reason. That yield named nobody as unheard, which is how a node says that it cannot take over whoever answers. In timing 10600006995 on e98604f06, the only whole member yielded so, and then missed its next appointment on the lossy link. A former without the state yielded for the third time, and the managers rightly concluded from what they had been told. A real node never takes that branch.

**Fix.** Such a yield names the nodes that it has not heard, as an impatient primary's does. If it has heard them all, it still names nobody. This was a fault of the injection, and the managers and the checks are unchanged.

**Test.** `OpenSeedsTest.aWholeMemberBehindALossyLinkRaisesNoAlarm`, whose mark is gone. It is a weak guard: it failed on e98604f06, but a later build's timings passed it without the fix.
