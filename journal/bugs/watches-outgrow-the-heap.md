# Watches could outgrow the heap

**Found by** reading `Watchers`. It was not shown on real processes.

**Cause.** Each loop took 2 million, which is most of the smallest heap that a node may have. A client's set for each partition was not counted, and the tables never shrank.

**Fix.** `Budget.watchBytes` gives them an eighth of the loop's heap, up to the old number. The sets count, and tables shrink.

**Cost.** A loop with 160 MiB takes about 330,000 watches, and refuses more.

**Test.** `WatchesTest.watchesAreBoundedByTheHeapAndGiveTheirRoomBack`.
