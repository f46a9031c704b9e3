# A deposed leader stopped a healthy node

**Found by** a tester of the managers.

**How it showed.** A node was removed, and started again under a new leader. The old leader woke from a pause, still knew it as removed, and told it to stop.

**Cause.** Of the four reasons to refuse a node, only one waited for a commit. The others were "removed", "already running" and a service that does not fit.

**Fix.** Every refusal is decided in `Registrar`, and sent after a commit, which a deposed leader cannot make.

**Test.** `RebuildTroublesTest.aDeposedLeaderDoesNotStopARemovedNodeThatHasJoinedAgain`.
