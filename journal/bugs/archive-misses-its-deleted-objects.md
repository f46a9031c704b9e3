# An archive in a bucket missed that its objects were gone

**Found by** a tester of release 0.7, on real processes. It said that it was 0.8 s behind for 90 s, and could not be restored.

**Cause.** In a bucket it looked only when it ended, since a listing would have held its end back. An endless archive never ends.

**Fix.** A thread of its own looks, every 30 s in a bucket and every 10 s in a directory. It also looks for the list of what counts.

**Cost.** A request for each 1,000 objects every 30 s, which is 87 for each day that the archive has run.

**Test.** `BucketFaultsTest.aRunningArchiveNoticesADeletedObject`.
