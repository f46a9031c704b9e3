# A hidden process was taken for dead

**Found by** a review of the code.

**How it showed.** In a test, the companion sent its obituary when the process's folder vanished. Peers waive the grace on an obituary, so a live primary could have answered stale reads. That takes a `/proc` that is unmounted or hidden while the node runs, and was not shown on a cluster.

**Cause.** A missing folder counted as a process without threads.

**Fix.** `Sentry` then also waits for the end of its input, which only the end of the process closes. A kernel that never shows the line `VmSize` was harmless already, since the companion then exits at its start.

**Test.** `SentryTest.aProcessThatIsOnlyHiddenGetsNoObituary`.
