# A rebuild just after `recover` brought given-up writes back

**Found by** a tester, by reading. A story then showed it in the emulator.

**How it showed.** The source of a recovery loses power before it has logged anything. The node with the given-up writes returns and becomes a learner, and the managers are rebuilt. The partition served those writes again, and went on alone beside that node, which raised an alarm.

**Causes.**

- A rebuild makes vouchers of learners, as do doubted managers. The takeover took the longest witness's log, which held the kept entry too.
- The learner had stored a configuration from the rebuild's gap, beside a log from before the recovery. That passed for a forgotten history.

**Fix.** While a recovery has yet to begin, a non-member's earlier log that goes beyond the kept entry counts only if no other has that entry (`BestLog`). A node whose stored configuration names this very recovery holds no forgotten history by that.

**Not chosen.** The managers could leave such learners out, as an ordinary failover does. But after a rebuild a learner's log may be all that shows the source to be an old image.

**What stays.** The nodes apply the rule, so one of an earlier release does not.

**Test.** `RebuildMemoryTest.aLearnerOfARecoveryThatHasYetToBeginBringsNothingBack`. The way through doubted managers has no story.
