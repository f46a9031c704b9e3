# A stand-in trimmed writes that it had acknowledged

**Found by** reading the fix for [logs that filled their disks](waiting-replicas-fill-their-disks.md), and then shown in the emulator. No release has it.

**How it showed.** A primary with a bad sector gave its stand-in no copy, and took more writes than the log's limit. It died, and a former member returned with a sound, older state. The partition could not go on, since the writes in between were only on the dead disk.

**Cause.** A replica that had been refused a copy 30 times let the older half of its log go, also as a member. A busy source's refusals counted too.

**Fix.** A member keeps its whole log, and [the primary stops taking writes](../logs-without-a-state.md) instead. That also bounds the log beside a damaged state, which was never trimmed.

**Tests.** `DamagedRowsTest.aStandInThatWaitsForSuchACopyKeepsEveryWriteThatItAcknowledged` and `itsLogStaysWithinTheLimitAndWritesResumeOnceItHasItsCopy`.
