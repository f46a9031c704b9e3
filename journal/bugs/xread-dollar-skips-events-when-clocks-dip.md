# `XREAD ... $` skipped events when the clocks dipped

**Found by** a tester of release 0.7. A gateway was cut off while all clocks stepped back by 0.9 s and forward again, and 144 of 144 events were skipped in silence (`leads/xread-dollar-skips-events-when-clocks-dip`).

**Cause.** After a silence, the gateway counts back to the command from the nodes' present time, and forward from the last that it heard. Neither shows a dip in between, whose events are dated earlier.

**Fix.** Each node remembers its deepest dip for at least 30 s (`ClockDips`), and tells readers the time as if it had stayed there. After a longer silence the gateway starts 3 s earlier.

The alternative was to let `$` be the position at the partition's first answer, as `NOW` is. That needs no clock, and is linearizable. But it passes over all that is emitted during every failover, which the script, three stories and an earlier bug forbid. Refusing `$` after any slow answer would fail readers under plain load.

**Cost.** For a minute after a step forward, `TIME` and such a `$` are early by that step, up to 3 s beyond the step back that it undoes. At first it was 3 s in all, and a dip of 7 s was skipped. `$` still rests on a time there: a dip of over 3 s that the nodes have forgotten, or one that only nodes of release 0.7 or since restarted ones have seen, is not covered. `NOW` has no such limit.

**Test.** `XreadTest.soItIsThoughAllClocksDipMeanwhile` and `soItIsThoughTheyDipByOverThreeSeconds`.
