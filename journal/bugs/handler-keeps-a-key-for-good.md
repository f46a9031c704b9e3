# A consumer kept a key for good after a failover

**Found by** exploration, seed 202704031651: a group had not got an event 30 s after the load. We had put that down to events that keep failing, since the seed passed with a longer load. In fact the key had not moved for 44 s, and a longer load only gave its consumer time to die.

**Cause.** A new reader gathers events for up to 2 s before it hands any over. It had taken one key's events from the old primary and then from the new one, and gave both to the handler as one run. The first failed, so the handler passed over the rest and rejected that one, to the node that had given it. The new primary heard nothing of its own. A Java handler's time is renewed for as long as its connection is alive, so the key stayed with it until the consumer or the primary ended. Nothing was lost, and `lag_ms` showed it.

**Fix.** A handler's batch ends before a key that another answer has brought again (`GroupReader`). Each run is then acknowledged or rejected where it came from.

**Test.** `ConsumerGroupsTest.aKeyThatTwoPrimariesGaveToANewHandlerGoesOnAfterAFailure`.
