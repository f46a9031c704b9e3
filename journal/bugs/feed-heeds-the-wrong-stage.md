# A feed went by one stage's fate for all of them

**Found by** a tester of [the last fix](feed-infers-what-was-got.md). A batch came twice if its stage was polled with `isDone`, or if a copy of its future had timed out. Both were regressions. And a side stage that counted events hid a loss behind `anyOf`.

**Cause.** A missed wait was never taken back, and only the last stage was looked at.

**Fix.** A look that finds a stage done ends the miss. A time-out discredits only its own stage and those behind it. Every future that something else awaits counts for the error.

**Cost.** A loop through `anyOf` with a counting side stage fails, and must pass the cursor.

**Tests.** `FeedOffersTest`, and in `checks/bugs/callers`: `feed-repeats-batches-whose-stage-was-polled`, `feed-repeats-a-batch-whose-copy-timed-out` and `feed-drops-batches-beside-a-counting-stage`.
