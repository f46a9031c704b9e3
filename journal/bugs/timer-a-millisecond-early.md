# A timer fired 1 ms early (open)

**Found by** exploration: seed 10400012187 of 7361702e, once in over 13,000. Six other timings of its scenario pass.

**How it showed.** One node's clock jumped ahead twice and came back, while the manager and the other nodes restarted. Six seconds later, just after that node was killed, a timer fired 1 ms before its time by the world's clock.

**Not traced,** and no fix was tried. The first thing to check is whether `ClusterTime` rounds a reading up once only two clocks are left.

**Test.** `OpenSeedsTest.noTimerIsEarlyAfterOneClockHasJumpedAmidRestarts`, which is expected to fail. It tries up to 200 timings, and may still miss the bug in another build.
