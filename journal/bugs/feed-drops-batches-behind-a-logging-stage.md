# A feed dropped batches behind a logging stage

**Found by** a tester: `anyOf(next().whenComplete(log), stop).get(t)` lost 5 and 8 of 20 events.

**Cause.** `whenComplete` counted as having taken the batch.

**Fix.** `anyOf` shows as a dependent that is no stage. If there is one when the batch arrives, `whenComplete` counts only if it asks for the next batch or the events are read.

**Not chosen.** Never counting `whenComplete`: readers that queue batches with it would get each twice.

**Cost.** A `whenComplete` behind `anyOf` that queues the batch unread looks the same, and gets it again.

**Tests.** `HandoutTest`, seen to fail, and `callers/feed-drops-batches-behind-a-logging-stage`.
