# A moment of read errors ended a node

**Found by** a tester, on real processes, after reads had stopped retrying.

**How it showed.** EIO for 0.3 s ended a node that used a partition for the first time since its start.

**Cause.** Only a store service's calls could do without a block. Loading request ids, or a heap service's state, still ended the node, now at the first error.

**Fix.** Such work is parked and tried again, while `Health` takes its course. The node stops only if no peer has taken over after a minute.

**Tests.** `DamagedRowsTest.readsThatFailAtAPartitionsFirstUseStopNoNode` and `norDoThoseOfAHeapServicesRows`, which fail without the fix.

**Cost.** None.
