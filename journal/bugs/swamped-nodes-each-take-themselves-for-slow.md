# Nodes that were all swamped each took themselves for the slow one

**Found by** tracing `SaturationTest.turnsOfSeveralSecondsCauseNoFailover`, which had been put down to long turns that pass for silence.

**Cause.** A node compares its delay with its peers' heartbeats. When all turn 30 times slower at once, each reads only heartbeats from before, and reports that it is far behind. The managers set the first one aside, and the moves then added to the load.

**Fix.** The managers take no work from a node while most of its peers say the same of themselves, or are overdue with their reports.

**Wrong guess.** More patience with silent peers during long turns changed nothing, and was taken out.

**What remains.** At 200 times, turns outlast the managers' 3 s after some 15 s, and they log that nobody hears the nodes. No role moved in the 20 s that we ran.

**Tests.** That one, and `SaturationTest.noRoleMovesWhenAllAreSwampedAtOnce`.
