# One dropped write kept a heap partition out for 43 s

**Found by** a tester of services: 25,000 writes of 1.5 ms to a state of 100 counters, and then one stack overflow.

**Cause.** A dropped write sends the state back to its checkpoint, and checkpoints were asked for only by the log's size.

**Fix.** A replica also takes one when its entries have run for 2 s, and longer for a large state (`ReplayTime`). It takes none while it replays old entries:
if it then differs, as under another JDK, the old checkpoint is the way back.

**Cost:** a busy heap partition is saved every few seconds.

**Test:** `ServiceCodeTest.aDroppedHeapWriteDoesNotRunAllEarlierOnesAgain`.
