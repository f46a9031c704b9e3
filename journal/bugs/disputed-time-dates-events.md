# A time in dispute dated events two days ahead

**Found by** a tester of the fixes to the cluster's time, on real processes. After a restart of all nodes with one fast clock, later events outlived their time.

**Cause.** The first two nodes went by the later clock, and a partition's cursors never go back.

**What failed.** Holding up writes that emit while the clocks are split. With a limit of 10 s, a clock that was 30 s slow made an outage. With 5 minutes the outage was only rarer, events were still dated ahead by up to that much, and the promise of progress needed an exception.

**Fix.** Two clocks cannot tell which is right, so an event keeps both times. Its cursor bears the earlier, and the feed's head notes a `Doubt` with the later. Expiry goes by the later, and a read from a time gives every event that may be from after it. No event is from the future, so each later write lowers the doubt to its own time. The partition makes such a write every 10 s while one is open. No write waits.

**Cost.** Such events can go late by as long as the split lasted, plus 10 s. A read from a time can give some that are older. At feature level 1 events are dated by the later clock, since an older node would remove them by their dates alone.

**Tests.** `OneTimeTest.anEventOfSplitClocksNeitherWaitsNorIsDatedAheadNorSkippedNorRemovedEarly`, `flows/restart-with-one-fast-clock-dates-events-ahead` and `flows/one-slow-clock-stops-writes-with-events`, whose clock is now two days slow and not 30 s.
