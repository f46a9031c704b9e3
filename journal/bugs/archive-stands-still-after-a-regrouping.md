# An archive stood still after a regrouping

**Found by** exploration, seed 202701344484. No release had it.

**Cause.** Only a backup still had the parent's log. Its answer to `Seek` named a start there, and the reader asked the primary for it. The primary had nothing more of that log, took that for its end, and had the reader seek again, without end.

**Fix.** The question says how far the log is known to go. If that is further, the primary answers that it is gone, and the reader asks the other members.

**Test.** `FollowedStreamsTest.itFinishesALogThatHasEndedAtTheOnlyMemberThatHasIt`.
