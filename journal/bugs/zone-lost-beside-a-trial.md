# A zone's loss made partitions wait for a machine that was known to be slow

**Found by** `SlowMachineTest.aZoneThatIsLostBesideItCostsUnderASecond`, after unrelated changes had moved its timing. With other seeds it had failed before them too, in 2 of 8.

**Showed as** writes that waited 1.1 to 2 s.

**Cause.** A node that is tried again after being slow is a learner of its old partitions. When one of their two members went, that learner counted as the stand-in, and no other was named.

**Fix.** `StandIns` replaces it, if there is another node, and `Repairs` does not recall it meanwhile.

**Wrong guesses.** With a second learner beside it, the primary still chose the slow one in 2 of 12 seeds. Counting such a node as merely doubtful changed nothing. That rule waits for a survey to show a prompt node, which took longer than the stall.

**Test.** The same. Of 12 seeds, 8 waited over a second without the fix. With it, the longest wait in 20 seeds is 650 ms.

Since then the slow node is [kept in reserve](../a-second-copy-at-hand.md), and is the second copy until the other has the state. The test demands that each partition has a sound learner within a second.

**Cost.** Up to one more copy for each partition of the node on trial.
