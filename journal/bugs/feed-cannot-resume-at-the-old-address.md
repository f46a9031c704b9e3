# A feed could not resume at the old address

**Found by** a tester, on real processes. After a switch to twice the partitions, `watch --all` refused its own cursor, and `--after now` failed.

**Cause.** A new client judged both by the old cluster's partitions, since only a read takes it to the successor.

**Fix.** A feed reads once before it refuses a cursor for more partitions, unless it is opened on the client's own loop. `feedNow` starts again if the client has moved meanwhile.

**Test.** `CallersTest.aFeedGoesOnAtTheOldAddressAfterASwitchToMorePartitions`, seen to fail without the fix.
