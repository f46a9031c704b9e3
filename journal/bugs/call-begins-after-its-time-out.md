# A call can begin after its time-out

**Found by** a service on real processes that stores the machine's monotonic time with each write. Clients had time-outs of 150 ms and 1 s.
On a busy machine and under faults, writes began up to 0.5 s after their time-out. An overloaded `HeapState` with calls of 2 ms began 88 late
in a run of 370,000 calls, the worst by 2 s. None had been told `REFUSED`, so no answer was wrong, but their work is wasted.

**Cause.** The deadline was last checked when calls are handed to the worker. A heap service's group, of up to 4,096 writes, was checked once as a whole.

**Fix.** The worker reads the clock before each call. We had thought that it must not, but a recording tapes the worker's readings like any other, and the emulator's `workerNanos` adds what the batch has cost so far.
A heap service's group ends before a write that is 100 ms late. Ending at the first late one would give an overloaded partition one save for each call, as its oldest waiting write is always about to expire.

**Test.** `DeadlineTest.aWriteThatHasWaitedAtASlowWorkerIsNotRun`: all of 30 writes of 40 ms ran, with a time-out of 200 ms.
