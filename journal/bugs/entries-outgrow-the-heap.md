# A bulk load or a catch-up ran nodes out of heap

**Found by** a tester, on real processes.

**How it showed.** With heaps of 256 MB, 48 open writes of 4 MB ended two of three nodes. A node that had missed 150 such writes ended at every start.

**Cause.** The bounds on open requests and on a stretch of old entries were fixed, whatever the heap. Each held for one sender, and nothing bounded their sum at a receiver. What was read back for a busy store was bounded for each partition only.

**Fix.** `Budget` derives all of them from the heap. A node whose log is too far behind withdraws from the attachments that send it more, and takes no new ones until it has room. The primary then goes on from where that log ends, as after any withdrawal, so no message is new.

**Not chosen.** To stop reading from the link would hold up heartbeats, and the node would be taken for dead. To have catch-ups heed "saturated" comes too late for what is on its way.

**A second cause.** That mended the catch-up, but the bulk load still ended nodes, with only 110 to 150 MB live. An `Encoder` that held two large rows doubled to 16 MB for its next field. Java 17 does not move large arrays, and found no gap that long. A large value now gets a little spare room behind it. Growing by small steps in place of doubling was wrong: a tester showed that a heap state of large values then allocated so much that its writes were dropped (`checks/bugs/upgrades/heap-state-of-large-values-drops-writes`). Larger heap regions did not help, and the guess that native code was holding off the collector was wrong. Nothing rules out such a lack of gaps altogether.

**Tests.** `AdmissionTest`, `EncoderTest` and `ReplicaTest`.

**Cost.** Heaps under 512 MB admit fewer requests. Entries that met a full log are sent twice, and reads of their partition wait meanwhile.
