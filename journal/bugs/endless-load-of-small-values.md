# An endless load filled the heap if the state had many small values

**Found by** a tester, on real processes, with 400,000 short entries in each partition.

**Cause.** A load was excused for an estimate of what it allocates, and that estimate exceeded the heap. A smaller one had stopped right loads, because the heap's share counts garbage.

**Fix.** Once 70% of the free room has gone during an excused call, the node collects the heap. If 60% is still gone, the call that has allocated most loses its excuse. The second estimate, for upgrades, is deleted. A conversion keeps its excuse, since it repeats what has already run.

**Test.** `WatchdogTest.anExcusedCallIsStoppedOnlyIfWhatFillsTheHeapIsNoGarbage`, and `checks/bugs/upgrades/endless-load-of-many-small-values-fills-the-heap`.

**Cost.** A full collection, when a load or a save has nearly filled the heap.

**Still open.** The script passed once, and failed a later run on a machine with three times as much work as cores. No heap ran out, but a write waited 19 s.
