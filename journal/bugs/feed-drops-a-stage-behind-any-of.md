# A feed dropped a batch whose stage was awaited through anyOf

**Found by** reading [the fix for stages](feed-drops-batches-behind-a-stage.md), and then shown on real processes.

**Cause.** `next()` has no way for the program to say what it has got, so the feed inferred it, and took any stage for a reader.

**Fix.** `next(cursor)` infers nothing: it moves on when it is given a batch's cursor. The manual teaches that. For `next()`, a stage that only converts the batch no longer counts until the events are read.

**What no rule for `next()` can do.** `anyOf` makes a future of the JDK's own, and tells its sources nothing. If a stage behind it has read the events, the feed sees the same calls whether the program then collects that stage's result or not. The events count as given, since the program's code has had them. Two other rules were considered. Repeating such a batch would double every batch of a right program. Waking stages with an empty batch would break programs that rely on at least one event.

**Cost.** A `thenApply` that asks for the next batch before anything has read this one gets it once more.

**Tests.** `HandoutTest`, `CallersTest.aFeedThatIsGivenTheCursorGoesByNothingElse` and `callers/feed-drops-a-stage-behind-any-of`.
