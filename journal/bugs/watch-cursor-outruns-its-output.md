# The cursor of watch outran its output

**Found by** a tester, on real processes.

**How it showed.** A power loss skipped 2,016 events.

**Cause.** Only the cursor was synced.

**Fix.** An output file is synced first. Cost: one more sync for each batch.

**Tests.** No JUnit test. The script is `watch-cursor-outruns-its-output` in `checks/bugs`.
