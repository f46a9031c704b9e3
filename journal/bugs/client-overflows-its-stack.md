# A client overflowed its stack when thousands of links went silent

**Found by** the real fleet of 4,000 nodes, offered twice what its network could carry. Three of 44 load generators died; we read the trace of one.

**Cause.** Losing a link made its partitions ask their other replicas at once. Asking probes those links, a probe can lose a link, and so
on down one call stack through every silent node. Exploration has at most 9 nodes, so the chain was never long, and emulated fleets had few silent links at once.

**The kind.** A callback that re-enters its caller. The search now runs at the end of the turn.
