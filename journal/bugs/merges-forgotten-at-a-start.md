# A restarted store did not resume its merges

**Found by** seed 940017971 of `OpenScenariosTest.aBusyClusterOnLossyLinksServesInTimeAfterLosingDisks`, before any release had it. That test is known to fail by chance, and the first guess was that it had.
The trace showed otherwise: a node refused every write until exactly 10 s after its start.

**Cause.** Writes wait while a partition has over 30 runs. Merges were considered after a flush and at each sweep. A node that started with so many runs flushed nothing, so it waited for the first sweep.

**Fix.** They are considered at the start too. `DamageTest.mergesThatWritesWaitForGoOnAtOnceAfterARestart` guards it.

**Why it had so many.** That scenario failed in 36 of 300 seeds, against 3 on RocksDB. Each frozen memtable became a run, though dozens of one partition were waiting for the same sync.
They now become one (`SpaceTest.checkpointsThatOutrunASlowDiskHoldNoWritesBack`).
