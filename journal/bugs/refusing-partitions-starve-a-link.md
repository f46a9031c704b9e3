# Partitions that keep refusing starved the others on their node

Found by exploration, before any release had it. Six partitions could not serve and answered `NOT_PRIMARY` over a lossy link. For 30 s the client sent no call to two healthy partitions of the same node.

A refusal as one of a crowd had left the link's window at 4 calls, its new least, and only an answer makes it grow. Calls go oldest first, and the refused ones were always the oldest. Their pause was shorter than the round trip, so one of them was always ready.

A silent partition's calls already did not count against the window. Now neither do those of one that has been refused twice in a row. Sending such a partition to the back of the queue would also have worked, but it gives up the order that keeps the longest wait short after a failover.

`BacklogTest.partitionsThatKeepRefusingDoNotUseUpASmallWindow` guards it.
