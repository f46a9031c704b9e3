# The advised rerun of for-each wrote every key twice

**Found by** a tester, on real processes.

**Showed as** 1,486 of 1,486 keys with the write twice.

**Cause.** The mark of the run's end timed out and committed later. The rerun saw a finished job, and began a new one.

**Fix.** Nobody can tell that rerun from a wish to run the job again, so both are refused without `--start-over`. That breaks programs which repeat one command. Two cases of `KeyJobTest` that began a second run now ask to start over.

**Tests.** `ForEachTest`, and `checks/bugs/restore/for-each-rerun-writes-every-key-twice`.
