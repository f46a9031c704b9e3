# `failed --retry` ran calls in the order of their names

**Found by** a tester, on real processes. Timers that had failed as open, charge, close ran as open, close, charge.

**Cause.** All became due at the same moment, and the index orders those by name. A kept message had no time at all.

**Fix.** A message keeps the time of its arrival. A retried call is due a millisecond after its first time, and the command sends the calls in that order.

**Not covered.** A timer goes by its own time, even if it fired late. Messages that e2c9c0e7 has kept come first, in order only for each sender.

**Test.** `StoredCallsAndEventsTest`.

**Cost.** None. The row had the field already.
