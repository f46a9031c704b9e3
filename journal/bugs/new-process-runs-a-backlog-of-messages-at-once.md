# A new process ran a backlog of messages at once

**Found by** seed 9910000996, once overloads with a fault were explored beside regrouping.

**How it showed.** A restarted node was given its first streams, and their callers waited over 400 ms for two seconds.

**Cause.** Timers and messages are let in by what the worker's queue would take. Until two batches had been timed, a call counted as free, so the node logged 1,000 messages in 10 ms.

**Fix.** Until then a call counts as 100 µs.

**Tests.** `LaterCallsUnderOverloadTest.aRestartedNodeDoesNotPutABacklogOfMessagesInFrontOfCallers`.
