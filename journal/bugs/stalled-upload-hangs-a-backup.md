# One stalled upload hung a backup for good

**Found by** a tester of release 0.7, on real processes. The store stopped reading one connection. The command waited, and kept all later backups out.

**Cause.** A socket's time-out bounds only reads.

**Fix.** An exchange ends once no byte has moved either way for 30 s, and is repeated. After ten attempts the command exits with 1. The renewals of its presence no longer wait for each other, so one stalled request does not let it lapse.

**Cost.** Each request passes to another thread, and its answer is copied once.

**Test.** `BucketFaultsTest.anUploadThatIsNoLongerReadIsRepeated`.
