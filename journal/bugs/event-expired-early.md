# An event expired before its time by the logged clock

**Found by** exploration, seed 2100028852, with clocks that drift by 3%.

**Cause.** The command that removes old events carries the time at which they were listed. The cluster's clock went back before the command was logged. A timer's firing checks the logged time, and this did not.

**Fix.** It removes only what is over by both times.

**Test.** `regressions/event-expires-as-the-clock-goes-back.toml`.
