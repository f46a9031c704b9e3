# An idle loop did not know that its disk had hung

A breach of P4, found by seed 712 on commit 85dd789, once the checker judged each loop of a machine by itself.

A machine's disk hung. Its busy loop was removed after 1.6 s. The idle one had nothing to sync, and kept saying that it
was well, so 13.7 s later the balancer handed it a partition, which then stalled across the deadline.

**Kind of fault:** health that is known only as a side effect of work. Twice before it had been patched for one kind of waiting
([a replay](hung-disk-during-replay.md), [a fetch](hung-disk-during-a-fetch.md)). Every loop now syncs at least once in 4 s. The
checker had let a stalled disk go unnoticed until something waited for it, and no longer does.
