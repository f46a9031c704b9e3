# A withdrawn version's timers and messages never ran

**Found by** a tester, on real processes. `status` was clean.

**Cause.** A node started that work only if its own code asked for it.

**Fix.** It goes by the lineage. Refusing the old code was no option, since an old node must be able to restart during an upgrade.

**Test.** `FailedCallsTest`.

**Cost.** None.
