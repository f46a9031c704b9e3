# A damaged partition's entries stopped every stream of its node

**Found by** exploration, seed 202701360663, as writes that were refused as overloaded for good.

**Cause.** A partition could not read its request ids, and the entries that it had been given waited in the worker's queue. They filled it, so the node applied nothing. The copy that would have mended the partition is installed only once the stream has applied as far as its source.
The emulator's tiny queue made that likely. A real one takes 16 MB of one partition's entries, as in the replay after a restart.

**Fix.** The entries of a partition that waits for damaged rows take no room in the queue. It gets no more of them meanwhile.

**Test.** `DamagedStreamsTest.entriesThatWaitForDamagedRowsKeepNoOthersOut`.
