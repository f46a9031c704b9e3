# A write behind its caller's own erasure was dropped

**Found by** a tester, on real processes: once in 600,000 calls, just after a node's pause. No release had erasure.

**How it showed.** A Java client had its answer to a write that ran `eraseKey()`. Its next write on that key was dropped, since "its key has been erased since its request id was made".

**Cause.** A client dates ids by the median of five readings of the nodes' time. A reading that comes late lowers that by some milliseconds, so a later id could have an earlier date. An earlier write could escape an erasure in the same way.

**Fix.** The client's clock halts where it would go back by up to a second.

**What is left.** Two clients' dates still differ by some milliseconds, so one's write just behind the other's erasure may be dropped. It changes nothing, and its caller is told.

**Test.** `ClusterClockTest.answersThatCameLateDateNoIdBeforeAnEarlierOne`. The real run was not repeated with a trace of the dates, so the cause is inferred from the code.
