# A new version's endless load filled every heap

**Found by** a tester, on real processes. Heaps ran out, and writes waited for over a minute.

**Cause.** A load was excused for 128 times its state's size, which was more than the heap. Every new term tried again.

**Fix.** A change of version is excused for 32 times the state's bytes and 1 KB for each value, if that is less. A first fix gave it no excuse, and capped that of ordinary saves by the heap. A tester showed that it held back right upgrades and dropped sound writes, since garbage counts as a filling heap, so it was undone. The free room counts from its best moment, since the last try's garbage made it look small. A node that has stopped such a load does not try it again in that boot.

A mark in the partition's rows would spare the other replicas their one try. But a moment's shortage of heap would then hold a right version back for good.

**Test.** `HeldBackHeapTest` for the tries. The heap shows only in `checks/bugs/upgrades/endless-load-of-new-version-fills-every-heap`.

**Cost.** A right load that breaks a limit is held back until its node restarts.

The closer estimate has since been [replaced by a measurement](endless-load-of-small-values.md).
