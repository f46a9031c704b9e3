# A write behind its caller's own erasure was dropped

**Found by** a tester, on real processes: once in 600,000 calls, just after a node's pause. No release had erasure.

**How it showed.** A Java client had its answer to a write that ran `eraseKey()`. Its next write on that key was dropped, since "its key has been erased since its request id was made".

**Cause.** A client dates ids by the median of five readings of the nodes' time. A reading that comes late lowers that by some milliseconds, so a later id could have an earlier date. An earlier write could escape an erasure in the same way.

**Fix.** The client's clock halts where it would go back by up to a second.

**What was left.** Two clients' dates still differed by some milliseconds, so one's write just behind the other's erasure could be dropped. [A later fence](../erasure-fences.md) has ended that.

**Test.** `ClusterClockTest.answersThatCameLateDateNoIdBeforeAnEarlierOne`. The real run was not repeated with a trace of the dates, so the cause is inferred from the code.
