# Beside a last node, each quiet partition's first write waited 8 s

**Found by** a tester of release 0.7. Eight callers on 16 partitions waited for over 20 s after the failure.

**Cause.** The wait for a second node counted from the write, and P4 counts from the failure.

**Fix.** A keeper also joins if a write waits, the managers have offered one for 3 s, and nothing has committed for 8 s. They offer it 5 s after a failure. Below level 3 the old wait stays, since the write would rest on one disk.

**Cost.** After a cut, which the managers see sooner, a keeper may join some seconds earlier than before.

**Test.** `LogKeeperTest.aQuietPartitionsFirstWriteDoesNotWaitAnew`.
