# An Error in one call hung or stopped the Java client for every thread

**Found by** a tester of the clients, with a runaway recursion that made calls, and with an `assert` in a result's record.

**Cause.** A blocked caller took the sleeping loop's turn, so its stack could overflow anywhere in the client's code. It could also overflow between counting its call and waking the loop, after which nobody
woke it. And an `Error` from a result's constructor escaped into the loop, which takes that for its own failure.

**Fix.** A caller only queues its call. Before it wakes the loop, `StackRoom` makes sure that its stack will last. Whatever a result's constructor throws fails that call.

**Cost.** A lone blocking call pays for one more wake-up. [Borrowed turns](../lone-write.md#borrowed-turns-alone) on both sides together had saved about 30% on a busy machine; the nodes keep theirs. Not timed again.

**Test.** `CallersErrorTest`.
