# A write was in neither the state nor the events

**Found by** a tester, on real processes with no fault. With a heap service, 28 of 493 readers that took `TIME`, read the state and went on from that time missed an acknowledged write.

**Cause.** A write is dated when it arrives, and then waited for a shared save while reads passed it.

**Fix.** In a heap service with events, a read waits for the writes before it, as in the other kinds of service.

**Cost.** Such a read can wait for a save.

**Tests.** `WatchesTest.noReadPassesAWriteThatHasItsDate` and `callers/state-then-events-leaves-a-write-out`. That script had already stopped showing the bug, because `TIME` now errs 25 ms early and its saves take less.
