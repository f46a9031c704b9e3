# With streams, `status` named no hot key

**Found by** reading the code. No release had it.

**Cause.** A node hangs its hot keys on the loads that it reports, by the partition's number. A stream's load has the stream's.

**Fix.** It compares the number that the partition goes by.

**Test.** `HotKeyTest.aHotKeyIsNamedWithItsRateWhileItIsHot`.
