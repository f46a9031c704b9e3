# An archive's end went by its own machine's clock

**Found by** a tester, on real processes. With that clock 15 s ahead, `restore --at` accepted a time after the archive had stopped, and lacked 165 of 360 earlier writes.

**Cause.** The end was the time of a poll by the clock of whoever polled. A standby's time had the same source.

**Fix.** A poll's answer has the cluster's time, and the earlier of the two counts. A backup's beginning is the cluster's time.

**Cost.** A new field, which earlier releases neither send nor read. With a clock that is behind, the end is that much older.

**Test.** `ArchiveTest.aFastClockOfItsOwnDoesNotMoveItsEndAhead`.
