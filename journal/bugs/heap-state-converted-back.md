# A heap state was converted back to the old version

**Found by** a tester, on real processes. The new field was erased.

**Cause.** A primary that had not heard of the upgrade converted to the version that it believed enabled.

**Fix.** No node converts a state away from its own version.

**Test.** `HeapGoesForwardTest`.

**Cost.** None.
