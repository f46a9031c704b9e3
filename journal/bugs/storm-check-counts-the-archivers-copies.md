# The check for storms counted the archiver's copies

**Found by** exploration: seeds 9700006036 and 9700018604 used up `max_events` at a flat rate.

**Cause.** We first suspected the nodes' 30 to 50 full copies. But 86% and 61% of all pieces went to the emulated archiver. Those seeds keep 8 or 32 KB of log, which does not outlast a copy of 30 MB of ballast, so it took one copy after another. That loop is the test's own: the `archive` command records a gap.

**Fix.** The count leaves out three events for each piece of ballast in the archiver's finished copies. The nodes' copies and unfinished ones count as before, so a loop of those is still a storm.

A first guess of four left the second seed failing. Runs with 1 and 31 MB of ballast differ by 7.0 events a piece at a latency of 2 ms, and by 9.2 at 50 µs. Once ballast met the disk in blocks, those became 3.2 and 6.4. Leaving out seven then hid every other event, which `theOtherEventsStillCount` showed.

**Test.** `StormCheckTest`.
