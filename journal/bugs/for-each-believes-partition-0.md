# `for-each` said that it had run for keys whose calls were lost

**Found by** `MovingDataTest`, in one of its first 16 seeds. A job ended just before a forced switch, which kept partition 0's last writes and lost another's. The command then said that it had already run for every key. The `--start-over` that it advised would have written the other keys twice.

Two other seeds counted 6 failed calls for 2. Each part of a divided partition had the whole count, and no longer the keys by which to correct it.

**Cause.** Partition 0 told the run and its end for all. A forced switch, a restore and a recovery each set partitions back one by one.

**Fix.** The command notes the end in every partition, and first asks them all. It takes the latest run, and goes on wherever that has not ended. It counts only the failures that it names. An end that an earlier release noted still counts for all.

**Cost.** One more read and write for each partition.

**Test.** `KeyJobTest.itGoesOnWhereItsEndIsNotNoted`, and `MovingDataTest`.
