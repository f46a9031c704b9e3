# An endless load filled the heap if the state had many small values

**Found by** a tester, on real processes, with 400,000 short entries in each partition.

**Cause.** A load was excused for an estimate of what it allocates, and that estimate exceeded the heap. A smaller one had stopped right loads, because the heap's share counts garbage.

**Fix.** Once 70% of the free room has gone during an excused call, the node collects the heap. If 60% is still gone, the call that has allocated most loses its excuse. The second estimate, for upgrades, is deleted. A conversion keeps its excuse, since it repeats what has already run.

**Test.** `WatchdogTest.anExcusedCallIsStoppedOnlyIfWhatFillsTheHeapIsNoGarbage`, and `checks/bugs/upgrades/endless-load-of-many-small-values-fills-the-heap`.

**Cost.** A full collection, when a load or a save has nearly filled the heap.

**Still open.** On a machine with five times as much work as cores no heap runs out, but writes waited 16 and 44 s in two runs. Each node tried each partition, one after the other, and the collections of each try cost it its roles.

A node whose heap a try has filled now rests for 30 s, and twice as long each time. Its other tries end, and its partitions serve on the old version until their next call after the rest (`HeldBackHeapTest.aNodeWhoseHeapWasFilledServesBeforeItTriesAnotherPartition`). So a right version that one partition cannot load reaches that node's others later.

Writes then still waited 21, 24 and 28 s. One try takes up to 10 s there, and a partition that fails over meets the first try of each node. Stopping a try sooner [held back right versions](endless-load-fills-every-heap.md).

A try now [holds calls up for 10 s at most](endless-load-holds-up-writes.md). What is left needs no bad version. Each of the script's writes saves and loads 400,000 entries, so on starved cores garbage fills the heap, and each full collection costs a node its roles. These are single runs on three cores of a busy machine.

| Run | Longest wait |
|---|---|
| The script, before and after that bound | 8 and 7 s |
| Beside nine spinning processes, before it | 70 s |
| The same with a sound new version, after it | 38 s |
| That run under e2c9c0e7, which forces no collection | 25 s |
