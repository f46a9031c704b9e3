# The check for storms counted the archiver's copies

**Found by** exploration: seeds 9700006036 and 9700018604 used up `max_events` at a flat rate.

**Cause.** We first suspected the nodes' 30 to 50 full copies. But 86% and 61% of all pieces went to the emulated archiver. Those seeds keep 8 or 32 KB of log, which does not outlast a copy of 30 MB of ballast, so it took one copy after another. That loop is the test's own: the `archive` command records a gap.

**Fix.** The count leaves out four events for each piece of ballast in the archiver's finished copies. The nodes' copies and unfinished ones count as before, so a loop of those is still a storm.

**Test.** `StormCheckTest`.
