# Ids expired early long after a burst

**Found by** a tester of the clients. A bulk load filled the heap's share for ids. A write made 15 s after it had ended got `UNKNOWN` when it was repeated 25 s later.

**Cause.** `IdPressure` halved the window twice a second, and doubled it only every 30 s, however much room there was.

**Fix.** While ids take under a quarter of their share, the window doubles each time that half of it has passed.

**Cost.** A lasting overload swings between long and short windows more often.

**Test.** `IdPressureTest`, and `callers/ids-expire-long-after-a-burst`.
