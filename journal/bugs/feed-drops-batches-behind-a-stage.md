# A feed dropped a batch that was awaited through a stage

**Found by** a tester of [the fix for plain time-outs](feed-with-a-time-out-drops-batches.md). Loops over `next().thenApply(...).get(t)`, `anyOf(next(), stop).get(t)` and `next().copy().orTimeout(t)` lost 2 to 5 of 30 events.

**Cause.** Any stage counted as having taken the batch.

**Fix.** Stages report their time-outs to the `Handout`. `anyOf` makes no stage that could, so there a batch counts as taken once its events have been read.

**Cost.** In doubt a batch comes twice: after a stage that had an effect and timed out, or if a user of `anyOf` asks for the next before it looks at the last.

**Test.** `CallersTest.norIsOneThatWasAwaitedThroughAStage`, and `callers/feed-drops-batches-behind-a-stage`.
