# A learner threw away a right copy, and called it another history

**Found by** seed 61801527 on 6434e623, as an alarm with no harmed disk.

**Cause.** The learner's log held entries 49 to 66 of a primary that never committed them. The next primary wrote another entry 49, and a copy as of that entry reached the learner before anybody had aligned its log.
Then it was told to lead. It took its own entry 49 for committed, found that the copy did not match, and discarded the copy. The log was the one in the wrong. No write was lost in that run.

**Fix.** A learner that must lead already went on from a copy that had outrun its log. It now also does if the copy ends in a later term than the log has at that index. The seed passes on 6434e623 with only this change.

**Test.** `ReplicaTest.aLearnerThatMustLeadPrefersItsCopyToAnOlderTailThatNeverCommitted`. It gives one replica a stand-in for its state, and does not show how a cluster gets there.
