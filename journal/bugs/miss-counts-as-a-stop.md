# A miss of the cache counted as a stop

**Found by** reading each place where the watchdog [retires classes](../stopped-calls.md). No release had it.

**Showed as** 19,982 of 20,000 good writes dropped, on a real node with a cold cache. The service had a static array, and a `finally` block that took 80 ms.

**Cause.** The store ends a call with an `Error` to fetch its rows. If the watchdog saw such a call still running at a tick, it took the call to have caught that error, and ended it. That cost nothing until every stop retired the classes. Then four misses got the method refused. A thread that lost its core while it unwound would have looked the same.

**Fix.** That rule is deleted. A call that its store has failed is stopped at its limits, as any other is.

**Cost.** A service that catches every `Error` and tries its store again for ever now takes `call_time` for each miss.

**Tests.** `upgrades/slow-cleanup-after-a-miss` and `WatchdogTest.soIsOneThatCleansUpAfterAnErrorOfItsStore`.
