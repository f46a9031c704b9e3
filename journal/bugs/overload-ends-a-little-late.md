# An overload of slow calls sometimes ends a little late

**Found by** `OpenSeedsTest.anOverloadOfSlowCallsOnFewPartitionsEndsWithinASecond`. Sixteen clients overload three partitions whose calls take 2 ms. In the fifth of its ten timings, writes were quick again after 1.056 s, and the limit is 1 s.

**Why it showed.** `35b55de9` removed a repeated field from the heartbeat, which shifts the timing. With that change alone on its parent, this run goes from 0.602 to 1.056 s. The scenario and the measure did not change.

**It is old.** The same scenario misses the limit in 3 of 186 timings on `e2c9c0e7`, at worst with 1.354 s, and in 5 of 198 on `84238d03`, at worst with 1.177 s. A usual run takes 0.6 s on both.

**Cause.** In a late run, one client of the sixteen still had calls that were 2 s old, when the others kept theirs short. With a time-out of 30 s, [its backlog must grow](uneven-growth-hides-an-overload.md) for 3 s before it refuses. We think that it grew too slowly once the others had begun to: a gap of over 250 ms between two records counted as 50 ms.

**Fix.** A gap counts in full up to a third of the time for which growth must last. That changes nothing for time-outs of 7.5 s or less.

**Test.** The same, with its limit, workload and first seed unchanged. All of its 600 timings hold.
