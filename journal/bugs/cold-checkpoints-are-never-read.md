# Nothing read a checkpoint until it was needed

**Found by** looking for twins of the unread runs of the disk store.

**How it showed.** In a test of one node, a restart lost a state that had been whole on the heap, as its checkpoint had had a wrong bit for minutes. An idle replica with such a checkpoint counted as whole.

**Cause.** The memory store read a checkpoint only to load it.

**Fix.** It reads them all at the pace of the disk store's scrub. A bad one is written anew if its state is loaded. Otherwise it is loaded, which reports it.

**Tests.** `NodeStatesTest.aColdCheckpointThatIsDamagedIsWrittenAnewOrReported`, which fails without the fix.

**Cost.** A steady read of up to 1 MB/s for each loop.
