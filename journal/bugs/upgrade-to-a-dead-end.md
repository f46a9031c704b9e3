# A heap partition moved to a version that it could never leave

**Found by** a tester of services, on real processes, with no fault.

**How it showed.** A new version loaded the old state, but its `save` threw, or its `load` threw at what it had saved itself. The change went through. With the first, no later jar took effect. With the second, the next restart stopped every replica.

**Cause.** The change of version tried both, to turn a queue back, and swallowed the exception.

**Fix.** On a primary that exception fails the change, so the partition stays on the old version, with an alarm. A change that a check has covered replays as it ran.

**Test.** `HeapMendingTest.aVersionThatCouldNotBeLeftIsNotUsed`.
