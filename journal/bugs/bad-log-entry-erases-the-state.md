# One bad log entry erased an intact state

**Found by** a tester of disks, on real processes with both stores.

**How it showed.** A bit flipped in an entry that the last live node had applied long before. When a returning peer asked for that entry, the node cut its log
back and erased the partition's state, and 339 writes were lost.

**Cause.** Damage above the last checkpoint counted as a loss, although the running state was beyond it.

**Fix.** The read waits up to 10 s for a checkpoint of the running state, which makes the entry needless. The peer then takes a full copy.

**Not covered.** Damage that is first found at start-up has no running state to save.

**Test.** `StoreFaultsTest.aBadLogEntryThatWasAppliedCostsNoCopy`.
