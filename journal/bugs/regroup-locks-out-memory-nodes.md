# Gathering began while the nodes with the memory store were down

**Found by** a tester of release 0.7.

**How it showed.** Three memory nodes were away for 12 s. The managers made streams meanwhile, and then refused those nodes for good, with the only copies of 30 partitions.

**Cause.** Only living nodes were asked whether they could hold streams.

**Fix.** The first stream waits until every node that has not been removed has told its loads in its present life, which only one with the disk store does. That is checked again in the deciding batch. Nothing is stored, so a new leader of the managers asks again.

**Cost.** A dead node with the disk store can hold the first gathering up, until it is started or removed.

**Tests.** `RegroupingTest.nothingIsGatheredWhileANodeWithTheMemoryStoreIsDown`, and `streams/regroup-locks-out-memory-nodes`.
