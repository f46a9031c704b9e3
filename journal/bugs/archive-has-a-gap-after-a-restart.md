# A restart forgot what a node kept for an archive

**Found by** a tester, on real processes.

**Showed as** a gap in all 12 partitions, after an archiver had been away for 35 s during a rolling restart.

**Cause.** A reader's hold was only in its primary's memory.

**Fix.** Each second a node stores which partitions have holds, if that has changed. After a restart it keeps their whole logs for ten minutes, within `log_bytes`. That is its cost too.

**Tests.** `ArchiveTest.itKeepsThatLogThroughARestart` and `checks/bugs/restore/archive-has-a-gap-after-a-restart`.
