# `watch --count` counted events that it did not print

**Found by** a tester of release 0.7. With three erased events before two others, `--count 2` printed nothing and exited with 0 (`clients/watch-counts-erased-events`).

**Cause.** The printer passed over erased events, after they had been counted.

**Fix.** They are taken out first, for one key and for `--all`.

**Cost.** None.

**Test.** `SeveralServicesTest.threeServicesWithOneKeyKeepApartAndAreRestoredTogether`.
