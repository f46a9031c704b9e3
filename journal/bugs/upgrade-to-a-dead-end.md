# A heap partition moved to a version that it could never leave

**Found by** a tester of services, on real processes, with no fault.

**How it showed.** A new version loaded the old state, but its `save` threw, or its `load` threw at what it had saved itself. The change went through. With the first, no later jar took effect. With the second, the next restart stopped every replica.

**Cause.** The change of version tried both, to turn a queue back, and swallowed the exception.

**Fix.** On a primary that exception fails the change, so the partition stays on the old version, with an alarm. A change that a check has covered replays as it ran.

**A `load` that never returned** was found by the same tester. It hung the partition for good, with a green status, also after going back to the old jar. A change of version had no limit. Until a check covers it, it now has four times `call_time`, and once more for each MiB.

A `load` that allocated without end then still took two of three real nodes down. It is now dropped as a write is that takes half of the free heap, once it has allocated 1,024 times the saved state's size. So in a large state it can still fill the heap.

**Cost.** A slower migration needs a higher `call_time`. Each new primary tries the bad version again, until another is rolled out.

**Tests.** `HeapMendingTest.aVersionThatCouldNotBeLeftIsNotUsed`, `SlowCallTest.aChangeOfVersionWhoseLoadNeverReturnsFails` and `soDoesOneThatFillsTheHeap`.
