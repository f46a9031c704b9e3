# A change of version filled the heap

**Found by** a tester of services, on real processes.

**How it showed.** Three nodes of 800 MB held 3.6 million entries in 24 partitions. When the last node had the new jar, one ran out of memory and was dropped, and a read timed out after 30 s.

**Cause.** All partitions come to the change at the same moment. Each was set aside as a slow call, so they all ran at once, and each held its old instance, the saved bytes and the new instance.

**Fix.** A loop changes one partition at a time (`SwitchGate`), and the old instance is let go before the new one loads. A load that fails goes back to the checkpoint, as it always did. A turn ends after `call_time`, so a load that never returns holds up only its own partition. The same run then lost no node and no call.

**Not chosen.** Having primaries log the change one after another: a backup follows many primaries, and calls of new methods would be dropped in the partitions that wait.

**Cost.** A partition waits for the changes ahead of it in its loop, about as long as it waits for their loads after a restart.

**Test.** `HeapSkipTest.aLoopChangesTheVersionOfOnePartitionAtATime`.
