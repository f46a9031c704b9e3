# The work that one failure made passed for a second failure

**Found by** `scenarios/many-users.toml` with a wipe, and by three emulated nodes with 21,600 partitions.

**Cause.** Thousands of configurations or requests to follow were handled in one turn, so heartbeats stopped. Catch-ups were granted by a scan of all that waited.
Copies were ingested on the worker, whose stall then counted as a stopped disk.

**Fix.** See [What else passed for a fault](../busy-is-not-broken.md#what-else-passed-for-a-fault).

**Tests.** `ManyRolesTest` and `StoreFaultsTest.aShortStallThatFillsTheQueueHoldsWritesBackAndCostsNoRole`. The emulator gives scans and ingestion no price, so only `checks/bench/busy wipe` shows those.
