# The guard for a rebuild beside a lost learner went by timing

**Found by** `checks/planted/guards`: `RebuildTest.aLearnerThatIsGoneMayHaveBecomeAMember` passed with `rebuild-ignores-learners` planted.

**Cause.** The story stalls the primary's disk and cuts its power, so that the last stored configuration should still name a learner. After a change of timing the primary came back with the next one, in which that node stands in as a member. The partition then waits for a lost member, and the rule for learners is never asked.

**Fix.** `RebuiltStateTest` gives the rule a handmade configuration, and is now the guard. The story stays as it is.
