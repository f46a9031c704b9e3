# An event came without its new field

**Found by** a tester, on real processes. In mid-upgrade, `XREAD` gave 16 of 16 events in part.

**Cause.** Readers asked only the present primary for the type, and that was an old node again.

**Fix.** `EventType.of` takes the fullest type in the lineage. If a reader's schema is too old for that and the primary does not know it either, `XREAD` and `watch` fail.

**Test.** `StoredCallsAndEventsTest`.

**Cost.** None.
