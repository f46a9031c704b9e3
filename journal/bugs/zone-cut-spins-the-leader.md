# A cut between zones kept the leading manager in one turn

**Found by** exploration, as a turn that does not end.

**Cause.** A partition without a second machine lifts a member's penalty and is reviewed again at once. A cut between zones is not lifted for one pair, so the review asked for itself for ever.

**Fix.** It is reviewed at once only if the member may now follow, and otherwise when the cut lapses.

**Tests.** `zone-cut-spins-the-leader.toml`, among the simulation's regressions.
