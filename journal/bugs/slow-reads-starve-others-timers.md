# Slow reads of one key made other keys' timers late

**Found by** a tester, on real processes: `standby/slow-reads-starve-others-timers`. It came with [turns for later calls](../later-calls-take-turns.md).

**How it showed.** Thirty callers read one key, at 14 ms a read. A quarter of 18,000 cheap timers were over 5 s late, and the latest 9 to 21 s. Under e2c9c0e7 that was 3 s.

**Causes.** A turn was charged for each command at the worker's mean pace, which was that of the reads. It also logged only four commands, however cheap, and each round waits twice in the worker's queue.

**Fix.** The worker times timers and messages themselves (`LaterPace`). A turn is charged by that, and logs 4 ms worth of them. Until one has run, the mean pace counts.

**Test.** `TimersBesideSlowReadsTest`.

**Cost.** Two readings of the clock for each timer or message.
