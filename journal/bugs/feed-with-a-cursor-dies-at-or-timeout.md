# A feed looked quiet for good after orTimeout

**Found by** a tester, whose reader got 1 of 20 events.

**Cause.** Later calls gave the same future, which the time-out had failed.

**Fix.** They give a new future of the same batch. A cancellation and a failure of the feed still last.

**Tests.** `HandoutTest`, seen to fail, and `callers/feed-with-a-cursor-dies-at-or-timeout`.
