# XREAD BLOCK trusted a deposed primary

**Found by** a tester, on real processes. A gateway was cut off together with a node, and said "nothing new" for that node's keys for as long as the cut lasted.

**Cause.** The node's pulses named those partitions as doubted, which only made the client probe. The probe's failure was ignored, so the last look still stood.

**Fix.** No look counts while a probe is open, and a probe that fails breaks the pushes.

**Cost.** A time-out that meets a probe waits for it.

**Tests.** `XreadTest.aLoopIsToldOfAnOutageAndGoesOnAfterIt` and `callers/xread-block-trusts-a-deposed-primary`.
