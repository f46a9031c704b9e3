# Regrouping stops streams when the managers lose their majority

**Found by** a tester of release 0.7. **It is narrowed, and still open.**

**How it showed.** Two of three managers were killed during a gathering. About 2% of the calls waited until they were back.

**Cause.** A primary serves nothing between the end of its log and the managers' decision. The leader asked for ends without a commit, so it went on asking after it had lost its majority.

**Fix.** It asks only after a commit, as for a handover. That costs one commit for each regrouping.

**What is left.** A regrouping that has been asked for when the majority goes still waits. The primary cannot take its end back, since the managers may have decided on it. On busy cores some regrouping of a gathering is under way most of the time, so `streams/regrouping-stops-streams-without-the-managers` still failed, in its one run. To close that, the managers would have to decide first, and the members agree on the end among themselves.

**Test** of the part that is fixed: `RegroupingTest.aLeaderWithoutAMajorityEndsNoLog`.
