# A call can begin after its time-out

**Found by** a service on real processes that stores the machine's monotonic time with each write. Clients had time-outs of 150 ms and 1 s.
On a busy machine and under faults, writes began up to 0.5 s after their time-out. An overloaded `HeapState` with calls of 2 ms began 88 late
in a run of 370,000 calls, the worst by 2 s. None had been told `REFUSED`, so no answer was wrong, but their work is wasted.

**Cause.** The deadline is last checked when calls are handed to the worker. A heap service's group, of up to 4,096 writes, is checked once as a whole.

**Not fixed.** The worker would have to check before each call. The manual said that no call begins after its time-out, and now gives the true rule.

**Test.** `DeadlineTest.aWriteThatHasWaitedAtASlowWorkerIsNotRun` is expected to fail: all of 30 writes of 40 ms run, with a time-out of 200 ms.
