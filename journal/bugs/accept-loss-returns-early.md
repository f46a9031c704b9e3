# `standby --accept-loss` returned before anything was dropped

**Found by** a tester, by reading. A story confirmed it.

**Cause.** It waited only for a usable copy, which a forked partition has. The consent also stayed on idle partitions for up to a minute.

**Fix.** It waits until each partition has used the consent or has found it needless, which one that follows now stores at once.

**Test.** `TwoRegionsTest.itKeepsWritesThatARecoveredSourceHasLostUntilThatIsAccepted`, seen to fail without the fix.
