# A start's early sweep left a gap in an archive

**Found by** a tester, on real processes, before any release had it.

**How it showed.** With `log_age = 1h`, the archiver was away for 106 s while the nodes were restarted. All four partitions had a gap, so no restore could reach a time in it.

**Cause.** The first fix for [bytes that restarts kept](restarts-keep-erased-bytes-on-the-disks.md) took every file at a start to be overdue. An overdue file goes whoever holds it, be it an archive, a standby or an absent member.

**Fix.** The early sweeps are deleted, and the [deadline is stored](../stored-deadlines.md).

**Cost.** None beyond that of the stored deadline.

**Tests.** `SegmentExpiryTest.aRestartEndsNoYoungEntries` and `norDoesALongOutage`.
