# A counter that overflowed ended all of a node's metrics

**Found by** a tester of release 0.7. After amounts of 2^63 - 1 and 1, `/metrics` answered 500 (`clients/counter-overflow-ends-all-metrics`).

**Cause.** The sum wrapped around, and the library refuses a negative counter.

**Fix.** It is summed as a double, which is what goes out anyway. Timers already were.

**Cost.** Beyond 2^53, small amounts are rounded away.

**Test.** `BoundsTest.noAmountBreaksTheMetrics`.
