# `rebuild-managers` was refused for a leader that had gone

**Found by** exploration, seed 850102565, as "a voucher or an ended boot has been kept". It does not need streams.

**How it showed.** Two of three managers lost their disks, and the third led for another 4.8 s. Three seconds after it had stepped down, and while it logged that a rebuild was needed, it answered "the managers have a leader, and need no rebuilding". The emulated operator believed that, so the managers decided nothing more. No write was lost.

**Cause.** An order starts a survey, whose outcome goes to the next order that comes within 5 s. This survey had ended 4 s earlier, when the refusal was true.

**Fix.** A manager drops a refusal if it knew a leader then and knows none now, and surveys again. A manager that is cut off from the leader still gives its refusal, since it knew none at either time.

**Cost.** None.

**Test.** `RebuildTroublesTest.aRefusalFromWhileTheyHadALeaderIsNotToldOnceItIsGone`.
