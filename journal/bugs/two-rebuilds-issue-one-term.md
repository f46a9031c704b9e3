# Two rebuilds issued the same terms

**Found by** a tester of the operator's commands, on real processes (`checks/bugs/operator/two-rebuilds-issue-one-term`).

**How it showed.** Two rebuilds from disjoint nodes gave two histories the same terms. Replicas then differed with no alarm, and a restart lost 60 of 60 writes.

**Cause.** A rebuild's versions followed only from those of the nodes that answered.

**Fix.** Its first version is offset by the time of day in milliseconds, as a leap's is.

**Test.** `RebuildMemoryTest.twoRebuildsFromDisjointNodesIssueDifferentTerms`.
