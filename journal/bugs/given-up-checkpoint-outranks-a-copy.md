# A checkpoint of a given-up history outranked the copy that replaced it

**Found by** `OpenFindsTest.aDryRunSeesALearnerThatWasJustLetGo`, seed 2999, as a broken retention rule.

**How it showed.** With the memory store, after a `recover`, a member with an intact disk started without its state. It reported damage and lost its vote.

**Cause.** The node had erased its checkpoint at entry 7 of the history that was given up. A power loss brought that back, and the start shelved it. The node then took a copy at entry 1 of the new history, and became a member. Of a partition's checkpoints the one with the highest index counts, so the next start found the old one again, and not the copy.

**Fix.** A copy that replaces a shelved state with as high an index erases that state's checkpoints (`PartitionHandle.install`). The replica acknowledges nothing until the erasure is durable.

**Test.** `ShelvingTest.aCopyReplacesAShelvedStateThatHadComeFurther`.
