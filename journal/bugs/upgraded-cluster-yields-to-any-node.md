# Any node's key could stop an upgraded cluster

**Found by** reading the code. Only a cluster that was created at feature level 2 refused the notice of a forced switch. An upgraded one took it for ever, and so did one whose standby had long been ended.

**Cause.** Earlier releases did not record whether a cluster has a standby, and nothing recorded a standby's end.

**Fix.** `standby --none` tells the managers that there is none. The nodes then refuse that notice. They also give no log to another cluster's nodes, so a standby that was overlooked shows a growing lag.

Doing that unasked, after some minutes without a standby's questions, was dropped. A standby that is cut off looks the same, and after its promotion two clusters would serve one key.

**Cost.** It takes one command after the upgrade.

**Test.** `StayingInTouchTest.aDismissedStandbyNeitherFollowsNorStopsItsSource`.
