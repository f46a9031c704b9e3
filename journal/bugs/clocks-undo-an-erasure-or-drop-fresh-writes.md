# Clocks undid an erasure, or had fresh writes dropped

**Found by** a tester of release 0.7, on real processes.

**How it showed.** With a clock that was 10 ms fast, a late write brought back 19 of 20 erased keys. With one that was 0.2 s slow, 50 of 50 writes that were made after the erasure's answer were dropped.

**Cause.** The erasure was one moment, and was compared with dates from clocks that may be a second off.

**Fix.** Its fence lies a second after it has run, and its answer waits for another. See [the two fences](../erasure-fences.md).

**Cost.** A call that erases takes 2 s, and other callers' writes to that key may be dropped meanwhile.

**Tests.** In `ErasureTest`: `theFenceIsExactForAllAllowedClocks`, `aRetryOfTheErasureIsAnsweredNoSooner` and `whatIsOrderedBehindTheErasurePassesWhateverItsDate`.
