# One unreadable sector stalled every write

**Found by** a tester, on real processes.

**How it showed.** One sector of one node gave EIO. All writes waited 43 to 62 s, with `/health` and `status` clean.

**Cause.** A read slept and retried for a minute on the one bulk thread. The merge then began again in silence, and runs piled up until every worker held writes back.

**Fix.** A read fails at once. `Health` warns, tries the place again each second on a reading thread, and asks for a copy after five. Merges leave that run alone, and it no longer counts towards holding writes back. A replica with such a place tells its primary that it is not whole, so an error that all replicas share leaves one serving.

**Tests.** `DamagedRowsTest.aSectorThatOnlyMergesMeetHoldsUpNoWrite` and `anErrorThatAllReplicasShareCostsNothingOnceItHasPassed`, which fail without the fix.

**Cost.** An error that lasts over five seconds costs a full copy.
