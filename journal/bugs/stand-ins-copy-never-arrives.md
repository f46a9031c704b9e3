# Three ways in which a stand-in's copy did not arrive

**Found by** exploration, in which 42 of 25,000 seeds failed with "no primary has committed". They showed once commits had come to wait for that copy. We had suspected the rule that keeps a working member, which was wrong.

| Cause | Fix | Test |
|---|---|---|
| After any break the copy turned to the next source, which was the failed member that it was to replace. Each such try took 2 to 14 s. | A source that has brought something new is tried again. Sources that the node complains of are left out while there is another. | `OpenSeedsTest.aCopyThatBreaksOffDoesNotTurnToTheMemberThatItReplaces` |
| The stand-in's log began at the old primary's commit point. The successor had not heard of that commit, so its state was too old to copy, and it could commit nothing without the stand-in. With `min_copies = 2` that lasted for good. | A primary adopts a follower's commit point, as far as their logs agree. | `StandInTest.itGetsACopyFromASuccessorThatMissedTheLastCommit` |
| The stand-in's disk had no room. Stuck copies were given up only in partitions that needed no stand-in. | The managers name another node beside one that is short of space or reports a stuck copy. | `OpenSeedsTest.aStandInWhoseDiskFillsGivesWayToNodesThatJoin`, which had been marked as failing |
