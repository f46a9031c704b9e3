# `for-each --start-over` skips keys

**Found by** the independent check on real processes, before any release. The command said that some keys had run before an interruption, left them out, and exited with 0.

**Cause.** The number of a job's run is read from partition 0, which learnt of a new run only from a call on one of its own keys. If the run was interrupted before that, starting over chose the same number again.

**Fix.** Partition 0 stores a run's number before any call of that run is sent.

**Test.** `KeyJobTest.aLaterRunStartsOverThoughTheFirstPartitionHasNoKeys`.
