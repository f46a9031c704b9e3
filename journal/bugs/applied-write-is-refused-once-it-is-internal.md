# An applied write was said to have had no effect once its method was `@Internal`

**Found by** a tester of the work after release 0.7. After a roll that added the mark, 24 repeats of applied writes got an error that promises no effect (`callers/applied-write-is-refused-once-it-is-internal`).

**Cause.** The mark is judged before the id is looked up.

**Fix.** The gateway notes since when it has known of each mark. A write whose id is older gets `UNKNOWN`. Letting the partition judge after the id would give the first result, but needs a new kind of stored result, and a log entry for each refusal.

**Cost.** A gateway that has just started answers `UNKNOWN` to an id from before its start. A gateway of release 0.7, or one that hears no manager, may still pass a write to a node without the mark.

**Test.** `FailedCommandTest.anIdFromBeforeTheMarkMayHaveRun`.
