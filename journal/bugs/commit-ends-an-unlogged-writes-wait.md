# A commit ended the wait of a write that was not yet logged

**Found by** seed 964048389 of `d465ae8c`: a partition was offered to go on alone and never did, and its calls waited until the run ended.

**Cause.** A commit that reached the end of the log stopped the clock of the 8 s, although writes were still waiting to run. They were logged a moment later, and the only backup failed.
The next request would have started the clock again. But the client's oldest call was a read, which waited behind those writes, and a client sends again only when its oldest call is a write.

**Fix.** The clock runs on from a commit if any write that the primary holds lies beyond it, logged or not.

**Test.** `GoingAloneTest.aWriteThatIsNotYetLoggedGoesOnWaitingThroughACommit`. Without the read it passes on the old build too.
