# A torn stream was dropped before its copy had come

**Found by** reading. Damage cuts a member's log short, and some partitions of the stream are stored beyond its new end. That state is shelved, so that `recover` can go on from it.

**Cause.** A replica without a state starts empty if its log begins at 0, since the log is then the whole history. That erased the shelved state while the log was still short. Had the other members been lost just then, `recover` would have kept fewer writes.

**Fix.** Such a replica fetches a copy, as it does if its log begins later.

**Test.** `TornStreamsTest.aTornStateStaysUntilACopyHasCome`, seen to fail.
