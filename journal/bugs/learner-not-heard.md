# A learner that held later writes did not mend members that were all rolled back

**Found by** exploration, and shown on real processes by a tester of replication: 152 writes were lost, with alarms.

**Cause.** A takeover without a sure member weighed only the members and vouchers, although a learner had received all that they had lost.

**Fix.** Such a takeover gives the learners and the other formers 3 s to answer, and takes any log that goes on from the voters' best. A log from before a
`recover` does not count, and voters that lack the floor still wait.

**Why the wait ends.** A learner has promised nothing, and is often the node whose death began the trouble. Waiting for it without end would put every
such blackout under the exception to P4. One that comes later keeps its writes, with an alarm.

**Cost.** Up to 3 s more after a blackout from which a learner or former does not return.

**Tests.** `OldDiskTest.aLearnerMendsMembersThatWereAllRolledBack`, `aLearnerThatRanThroughoutMendsMembersThatWereAllRolledBack` and `aLearnerThatReturnsLateKeepsTheWritesThatEveryMemberHasLost`.

**Since** the [one rule for witnesses](../one-rule-for-witnesses.md), a learner is awaited with no time limit.
