# Deletes in a large replica gave a full disk no space back (partly open)

**Found by** reading the fix for the memory store's deletes. The disk store has it too.

**Cause.** Both rewrite a replica as a whole, if it fits in half of the free space. The reserve was a twentieth of the data, so a replica of over a fortieth did not fit.

**Fix.** The reserve is at least twice the largest replica, up to a quarter of the data.

**Not fixed.** A replica of over an eighth of the data. Without that cap, a node with one partition could use only a third of its disk, and an upgrade would stop its writes. The fix is to rewrite a replica in parts, which needs new formats.

**Tests.** `LargeReplicaTest`, two of which are expected to fail.

**Cost.** A node with fewer than 40 replicas is nearly full sooner: with eight, at 80% of its disk and not at 95%.
