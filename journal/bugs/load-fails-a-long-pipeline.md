# A pipeline that took over 30 s was refused

**Found by** a tester of the gateway. Of 5,000 writes of 10 ms on one key, over 2,000 failed, though the cluster answered all the while.

**Cause.** A chain's calls start together, and each one's time counted from then.

**Fix.** It counts from the connection's last result on that key. That ends when the connection is ending, so a stop keeps its bound.

**Cost.** A client times out a partition's calls oldest first, so a call on another key can outlast its 30 s while such a pipeline goes on.

**Test.** `ShortTimeoutTest.aCallsTimeCountsFromWhenItsCallerSays` for the client's part, and `callers/load-fails-a-long-pipeline`.
