# A commit point that one member had seen was lost on the next

**Found by** making verdicts earlier. `TakeoverTest.aCommitPointThatOnlyALearnerHasShownOutlivesThatLearner` began to fail. It had
passed only because it waited 3 s: with 12 s the unchanged code broke P1 on all three seeds ("began its term at entry 3, although 4 had been committed").

**Cause.** Both members are rolled back, with no mark to show it. The new primary sees a learner's commit point beyond its log, and the learner
dies before the fetch. The primary [reports its own log as damaged](witnesses-never-asked.md) and yields. The other member, whose log is just as short, never
heard of that commit point, and led.

**Fix.** A primary sends such a commit point at once to every member that lacks it, and a replica keeps it across terms, until an operator accepts a loss.
Whoever leads next and cannot reach it confesses too. The partition is then unavailable, and raises an alarm. The test now waits 23 s.

**What remains.** The commit point is kept in memory, so a member that restarts again in that moment forgets it, and a node of release 0.1.0 is not told.
Both fall under the promises' one case that cannot be seen.

**Ended** by the [one rule for witnesses](../one-rule-for-witnesses.md). What was left of it: two rolled-back members went on after 3 s without the learner that had their writes. The managers now store that the learner must be heard, so no term or restart forgets it (`OldDiskTest.membersThatWereAllRolledBackWaitForALearner`).
