# Slow calls together filled the heap, or held the worker

**Found by** a tester, on real processes.

**How it showed.** 120 reads that each kept 30 MB for 3 s ended all nodes. With 100 reads that only slept, other partitions waited 4.4 s.

**Cause.** Each slow call was set aside and the next begun, whatever the heap, and none under 32 MiB was ever blamed. The 33rd kept the worker.

**Fix.** While 32 calls run aside, or a fifth of the free heap has gone while several did, further calls of their methods are sent back as under overload. The 32 MiB that are beyond blame are shared among the calls aside, so those that allocate late are dropped.

**Tests.** `WatchdogTest`.

**Cost.** Quick calls of such a method are sent back too. Timers and messages are not, so beyond 64 slow calls one still keeps the worker.
