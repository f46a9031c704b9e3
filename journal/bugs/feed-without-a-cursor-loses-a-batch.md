# `Feed.next()` could lose a batch

**Cause.** It had no acknowledgement, so it [inferred](feed-infers-what-was-got.md) from the use of its future which batch a program had got. A wait through `anyOf` cannot be seen. Ten scripts had each shown one way of waiting that it misjudged.

**Fix.** The method is gone, with the three classes that watched futures. `next(cursor)` acknowledges by its argument, and `CurrentBatch` keeps the one batch that is not acknowledged.

**Tests.** `CurrentBatchTest` tries ten ways of waiting in every order of seven steps. `callers/feed-drops-or-repeats-batches` replaces the ten scripts.
