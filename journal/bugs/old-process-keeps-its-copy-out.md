# A node's old process kept its successor from joining

**Found by** a tester of replication.

**How it showed.** A node that had been dropped was started elsewhere from a copy of its directory. The old process reached its peers but not the managers. The partition never became whole.

**Cause.** A learner is named by its disk, which both had, so no configuration told the old one to stop. The two took each peer's link from each other, and neither was ever steady enough to be proposed.

**Fix.** A node whose link returns to the life before last asks the leader about both. After a commit the leader names the one that is replaced, and [the peer tells it](../go-betweens.md).

**Tried first.** Telling it when its primary proposes it: that happened once in 15 s, and by the answer the link had changed hands.

**Test.** `ReplacedNodeTest.theOldProcessDoesNotKeepItsCopyFromJoining`.
