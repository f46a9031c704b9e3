# A replica that lags may drop huge results by itself

A partition forgets results by its log's time. A node that catches up has each partition at another moment of the past, and so held a result of 4 MiB in a dozen at once. No pacing of writes bounds that.

So while ids take more than their share of the heap, a replica keeps only the ids of results of over 64 KiB when it applies an entry that is over 2 s old, or loads a state. A retry that reaches it as primary is told that the outcome is unknown, as it would be once the node had shortened the window. Nothing runs twice, since the id stays.

Replicas' ids can then differ in their bytes, which is safe because only the primary judges a write. Catching up one partition at a time would keep them equal, but reads the log once for each.
