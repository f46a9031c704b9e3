# A client with few calls missed an overload

**Found by** exploration: seed 3100028695. Many clients overload a service whose calls are slow, and latency was normal only 1.8 s after the load had fallen.

**Cause.** A client takes a backlog for an overload once it has grown for a tenth of the time-out. It counted only the periods of 50 ms in which its open calls set a record. Few calls come unevenly and are answered in batches, so many periods set none.

**Fix.** The time between two records counts too, if they are under 250 ms apart.

**Test.** `OpenSeedsTest.anOverloadOfSlowCallsOnFewPartitionsEndsWithinASecond`. A few timings [still ended late](overload-ends-a-little-late.md).
