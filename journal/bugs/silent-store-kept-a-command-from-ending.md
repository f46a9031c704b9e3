# A silent object store kept a command from ending

**Found by** a tester of the deadlines for buckets, on real processes. An archive whose store had fallen silent still ran 100 s after SIGTERM, also in release 0.7. Killing it then left its folder in transit behind.

**Cause.** On its way out a command waited for the renewals of its presence, and then for the deletion. Each has ten tries of 30 s.

**Fix.** It waits for ten seconds, after which the presence has lapsed anyway.

**Cost.** None while the store answers.

**Test.** `BucketFaultsTest.aCommandDoesNotWaitForEveryTryToDeleteItsPresence`, and `checks/bugs/operator/silent-store-keeps-an-archive-from-stopping`.
