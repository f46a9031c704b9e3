# An erasure was dated by its primary's slower clock

**Seen** in the audit's `--post`: 5 of 3,688 writes whose ids were made before an erasure were applied after it. Each erasure came within seconds of a restart of nodes. That run had streams, which play no part. No release erases.

**Cause.** `eraseKey()` noted the earlier of its id's time and the primary's. If the primary's clock was behind the client's by more than the call took, an earlier id of that same client lay after the mark. The real runs were not traced with their dates, so that these clocks differed is inferred.

**Fix.** The id's time counts, unless it is over 10 s ahead. The price is that an erasure whose maker's clock is ahead drops other callers' writes to that key for as long, with an error.
A retest showed that a second erasure could then lower such a mark, so the later of the two now stays.

**Test.** `ErasureTest.aDelayedWriteIsDroppedThoughThePrimarysClockIsBehindItsMakers` and `aSecondErasureDoesNotPutTheMomentOfTheFirstBack`.
