# A recovered partition waited for the store's list of files

**Found by** exploration: seeds 4300006877, 4300008288 and 4300009628, which are three of the 11 failures in 12,000. Their syncs take 0.8 s.

**Cause.** A replica that goes on into a recovered history must first store its erasures. In the [store of runs](../store-of-runs.md) that is a new manifest, after the one under way.
Each has five steps, and each step queued behind the syncs of merges, copies and new segments. That took over 15 s.

**Fix.** The manifest has a lane of its own. Of 12 runs of each scenario, 19 of 36 failed before, and none after. It costs a thread for each loop.

Letting a caller join the manifest under way, when nothing has changed since, gave no more: one run of the 36 failed. It was not kept.

**Test.** `OpenSeedsTest.aStandInAfterARecoverySoonHasItsErasuresStoredOnSlowDisks`.
