# A rebuild forgot a `recover`, and the nodes that had joined for it

**Found by** the review of the manual's limits, and shown by a tester on real processes: 72 of 72 writes were lost with no alarm, though the three disks that saved them were intact and up.

**Cause.** With every manager gone, the old members were all that answered, and none knew of the recovery. When the newer nodes registered, the rebuilt configuration had the higher version and did not name them, so they deleted their copies.

**Fix.** A rebuild records in each configuration the terms that it has skipped (`Config.Gap`). A log that ends in one is of a forgotten history: it is kept with an alarm, never aligned, and never leads.
Gaps are stored with the configuration, so a second rebuild keeps them. If the partition has saved no write since, `Latecomers` stops it, hears its members again, and goes on from the forgotten history once all of that history's nodes are there.

**Rejected.** Taking up the first late copy: it may be one that the others had dropped. Comparing commit points: the last 250 ms of them are not stored, and an empty start makes the later history the shorter.

**What no process can see.** Until a late node returns, the run looks like one in which there was no recovery, so the old history is served. If it takes a write, both histories have acknowledged writes and an operator must choose.
In seed 62501925 only the wiped manager knew of the recovery; no acknowledged write is lost there.

**Cost.** Stored configurations are at format 2 and the managers' commands at format 3. A configuration grows by about 20 bytes with each of the last 16 rebuilds.

**Test.** `RebuildMemoryTest.aForgottenRecovery...`, both cases.

**Ended** by the [one rule for witnesses](../one-rule-for-witnesses.md). With no manager left every partition waits for `recover`, and the marked test passes.
