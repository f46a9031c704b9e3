# A finished restore exited with 1

**Found by** a tester of release 0.7, on real processes. Its keys could write and not delete.

**Cause.** It failed to delete the object by which it had shown itself.

**Fix.** That failure is ignored everywhere, since a presence lapses.

**Cost.** None.

**Test.** `BucketFaultsTest.aRestoreThatMayNotDeleteSucceeds`.
