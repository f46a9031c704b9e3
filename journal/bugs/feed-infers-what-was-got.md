# A feed lost or repeated batches by how they were awaited

**Found by** reading what six earlier fixes had left. A batch was lost behind `anyOf(next().handle(...))`, or when a callback passed it to a future whose wait had timed out. One that was queued unread came twice.

**Cause.** `Handout` judged by the kind of each stage whether the program had got a batch. Each wrong guess lost or repeated it.

**Fix.** Events belong to no batch until one is looked at. The first look takes over the events of all earlier batches that lie unread (`Unread`). So no guess about an unread batch can lose or repeat an event, and the kinds of stages no longer matter. `FeedOffers` only decides when unread events are offered again: once the program waits on the future, or asks again while it is open.

**What no rule can do.** Let a stage read the events, and let its result be awaited through `anyOf`, which tells its sources nothing. A program that collects the result and one that has timed out make the same calls. Repeating would double every batch of the first, and refusing would break it. So the feed fails only when the program shows that it gives up such waits, by asking again while one is open. The error names the cursor before the first doubtful batch. A loop that never has a quiet time-out is not told.

**Not chosen.** Holding a batch back while a wait is given up: a callback that nobody awaits again would never run. A new future for each call: the release promises the same one.

**Cost.** A batch that no wait returned can be empty, if a later one is read first. That loop through `anyOf` now fails.

**Tests.** `FeedOffersTest` runs ten ways of waiting through every order of up to seven emits, waits and reads. `CallersTest.norIsOneThatWasAwaitedThroughAStage` has `handle` behind `anyOf`.
