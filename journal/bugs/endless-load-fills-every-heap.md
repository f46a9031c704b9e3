# A new version's endless load filled every heap

**Found by** a tester, on real processes. Heaps ran out, and writes waited for over a minute.

**Cause.** A load was excused for 128 times its state's size, which was more than the heap. Every new term tried again.

**Fix.** A change of version has no excuse, and any other ends at half of a loop's heap, once three quarters of the free room have gone. With only the second condition, a sound write beside the load was dropped. That room counts from its best moment, since the last try's garbage made it look small. A node that has stopped such a load does not try it again in that boot.

A mark in the partition's rows would spare the other replicas their one try. But a moment's shortage of heap would then hold a right version back for good.

**Test.** `StateGuardsTest` for the tries. The heap shows only in `checks/bugs/upgrades/endless-load-of-new-version-fills-every-heap`.

**Cost.** A right load that needs over half of the free heap is held back until its node restarts with more.
