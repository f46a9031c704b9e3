# A bulk load or a catch-up ran nodes out of heap

**Found by** a tester, on real processes.

**How it showed.** With heaps of 256 MB, 48 open writes of 4 MB ended two of three nodes. A node that had missed 150 such writes ended at every start.

**Cause.** The bounds on open requests and on a stretch of old entries were fixed, whatever the heap. Each held for one sender, and nothing bounded their sum at a receiver. What was read back for a busy store was bounded for each partition only.

**Fix.** `Budget` derives all of them from the heap. A node whose log is too far behind withdraws from the attachments that send it more, and takes no new ones until it has room. The primary then goes on from where that log ends, as after any withdrawal, so no message is new.

**Not chosen.** To stop reading from the link would hold up heartbeats, and the node would be taken for dead. To have catch-ups heed "saturated" comes too late for what is on its way.

**Still open.** This mended the catch-up. The bulk load still ended two of three nodes, and what fills their heaps now is not known.

**Tests.** `AdmissionTest` and `ReplicaTest`.

**Cost.** Heaps under 512 MB admit fewer requests. Entries that met a full log are sent twice, and reads of their partition wait meanwhile.
