# A zone's loss made partitions wait for a machine that was known to be slow

**Found by** `SlowMachineTest.aZoneThatIsLostBesideItCostsUnderASecond`, after unrelated changes had moved its timing. With other seeds it had failed before them too, in 2 of 8.

**Showed as** writes that waited 1.1 to 2 s.

**Cause.** A node that is tried again after being slow is a learner of its old partitions. When one of their two members went, that learner counted as the stand-in, and no other was named.

**Fix.** `StandIns` names a second one while all that are named are on trial.

**Wrong guess.** Counting such a node as merely doubtful changed nothing. That rule waits for a survey to show a prompt node, which took longer than the stall.

**Test.** The same, unchanged. Of 12 seeds, 8 waited over a second without the fix. With it 2 do, by 23 and 80 ms; in one of them the slow node had already become a member. The known issues cover that.

**Cost.** Up to one more copy for each partition of the node on trial.
