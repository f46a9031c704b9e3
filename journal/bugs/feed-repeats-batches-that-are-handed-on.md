# A feed gave every batch twice

**Found by** a tester, as a regression from [the fix for stages behind anyOf](feed-drops-a-stage-behind-any-of.md).

**Cause.** A `thenApply` that queued the batch and asked for the next counted as a mere conversion. And an early `isDone()` outweighed a later read of the events.

**Fix.** A call of `next()` from within a stage shows that the stage has taken the batch. A read counts after a missed wait if there is no stage that could have made it.

**Left.** If a `thenApply` queues the batch unread and other code asks for the next, it comes twice. That looks like a conversion that nobody collects. `next(cursor)` has no such doubt.

**Tests.** `HandoutTest`, seen to fail, and `callers/feed-repeats-batches-that-are-handed-on`.
