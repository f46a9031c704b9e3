# The client's own repeats of slow reads took a partition out

**Found by** a tester of the core, with no fault. Five legal reads of 4 s ran 22 times, and the partition took no write for 68 s. 6434e623 does the same.

**Cause.** The client sent every open call of a partition again after 3 s without an answer. A node knows a repeated write by its id, but runs each copy of a read. The copies delayed later calls, which were repeated in turn.

**Fix.** That timer repeats only writes. A read is sent again when its connection or its relay fails, when it is refused, or when the partition has another primary.

**Rejected.** Merging the copies at the node, which would have helped released clients. A relay renumbers calls, so two callers' reads could have shared one result that is too old for the later.

**A regression.** At first the timer looked only at a partition's oldest call, so a slow read put off the repeat of a forgotten write behind it. A reading of the change found that. It now looks at the oldest write.

**Tests.** `ClientTest.aReadThatTakesLongIsSentOnlyOnce` and `aForgottenWriteIsSentAgainThoughASlowReadIsAheadOfIt`.
