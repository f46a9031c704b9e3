# An old node's event shortened the life of a new version's

**Found by** reading the code, and then shown in the emulator. An event that was to last a day was gone after the old version's 5 s.

**Cause.** A partition has one time for all its events, and the last to be emitted set it.

**Fix.** A version that is not the latest in the lineage never shortens it. A time for each event would have needed a new format, and the feed expires from its oldest end.

**Test.** `StoredCallsAndEventsTest`.

**Cost.** After a step back, the longer time holds until the partition has no events or a new version comes.
