# A read error of some seconds gave up the last copy of writes

**Found by** a tester of release 0.7 (`leads/passing-read-error-gives-up-the-last-copy-of-writes`).

**How it showed.** A node could not read the end of its log at a start, and went on without it, since two peers had those writes. The error passed, and both peers lost their disks before it had caught up. `recover` found 84 of 100 writes on a sound disk.

**Cause.** [The step](unreadable-end-of-the-log.md) could not be taken back. The next manifest stated the shorter logs, and the file was trimmed like any other.

**Fix.** An empty file marks the segment before anything else is written. While any log is flagged as damaged or is shelved, the segment's file stays, and the place is read every second, in this boot and later ones (`SetAsideEnd`). Once it can be read, each such log that is a prefix of what the file shows gets its entries back. It stays flagged, so only `recover` or a primary's word makes it count. The rest of the log is trimmed as usual.

| Option | Verdict |
|---|---|
| Find the longer logs in the scan of each start | Needs no mark, but a running node would have to restart for `recover`. |
| Have the file hold up trimming | One partition that waits for good would fill the disk. |

**Cost.** One file of the log stays until the node has caught up, also beyond `log_age`.

**Tests.** `BadSectorTest.recoverFindsAnEndThatWasSetAsideOnceTheErrorHasPassed`, and `FailedReadsTest.anEndThatWasSetAsideComesBackOnceItCanBeRead` with the two after it. The model has the rule `SETS_AN_UNREAD_END_ASIDE`.
