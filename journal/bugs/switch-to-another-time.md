# A switch to a standby with other clocks erased data or skipped events

**Found by** a tester, on real processes. With the standby two days ahead, 50 of 50 timers fired a day early. With it two minutes behind, 20 of 20 readers skipped an event.

**Cause.** Nothing compared the two clusters' times.

**Fix.** A planned switch asks both before it closes the source, and refuses if they differ by over a second. If the standby is behind by less, it opens that much later. A forced switch has nobody to ask, so a following standby raises an alarm beyond 10 s.

**Cost.** Two questions. A standby that is ahead by under a second moves the time as a step of the clocks does.

**Tests.** `StandbyClaimsTest.aSwitchToAnotherTimeIsRefusedUntilTheClocksAreMended`, `commands/switch-to-faster-clocks-erases-data` and `commands/switch-to-slower-clocks-skips-events`.
