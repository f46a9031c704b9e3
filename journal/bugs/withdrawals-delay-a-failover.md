# Withdrawn complaints delayed a large failover

**Found by** `regressions/chatter-delays-a-failover.toml`, which waited 567 ms where 560 are allowed. A change of a few bytes in some messages had moved it from 516, so the margin was noise.

**Cause.** A node that is told of a peer's removal withdraws its complaint at once. While the leader was still telling the other nodes, it read 491 such messages, which cost it 49 ms of the 200.

**Fix.** A withdrawal that only follows the managers' own decision waits for the lull, in a fleet large enough to have one. One for a peer that has recovered still goes at once, since it may prevent a verdict.

Seeds 1 to 4 waited 567, 528, 484 and 528 ms, and now wait 520, 487, 446 and 483.
