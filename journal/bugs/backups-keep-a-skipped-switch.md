# A failed change of version, or a dropped read, stopped the backups

**Found by** a tester of services, on real processes.

**How it showed.** A primary failed at a change of version, or dropped a logged read, that its backups got through. They stopped with "its checkpoint holds a write that was skipped", though they differed in nothing.

**Cause.** Backups held back only writes until their primary had got past them. They ran the rest at once, and a change of version or a slow read is followed by a checkpoint. The skip came too late for that. A backup could also fail at a read that its primary had just managed.

**Fix.** Backups hold back every entry that runs the service's code: also logged reads, samples, and a change of version (`Unproven`). A primary logs a check right after such a change.

**Cost.** One more entry for each change of version. A backup runs those entries one commit later, and changes its version after its primary, not beside it.

**Tests.** `HeapSkipTest.aChangeOfVersionThatFailsOnlyOnThePrimaryStopsNoBackup`, `onlyThePrimaryRunsALoggedReadThatFails` and `orASampleThatFails`.
