# A new node kept leading a stream that it could not load

**Found by** a tester of release 0.7.

**How it showed.** After an upgrade whose `load` fails, a node with a new disk took a third of the streams. 78 of 240 keys were dropped for as long as the script waited.

**Cause.** A node reports a holdback by its partition, and the managers compared that with the stream's number.

**Fix.** Both places map it through `numberOf`. A node cannot run a stream if it cannot run one of its partitions. The managers' other uses of a report's numbers were read, and showed no such mistake. It costs nothing.

**Tests.** `HeldBackHeapTest.soItDoesWithTheStreamOfThatHeap`, and `streams/new-node-leads-a-stream-that-it-cannot-load`.
