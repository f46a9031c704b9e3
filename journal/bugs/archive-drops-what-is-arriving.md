# An archive kept throwing away answers that were on their way

**Found by** exploration, seed 964049101: with 40% of the packets lost, the archive stood still through 32 s of commits.

**Cause.** The trace shows one answer of some hundred kilobytes sent five times. Each partition had its own patience, from 1 s up, and judged a link by whole answers. When it ran out, the link was closed with all that was on its way, also for other partitions, and any quick refusal made it short again. An entry that needs over 30 s could never arrive.

**Fix.** Long answers travel in pieces, and time in which pieces arrive does not count. Patience is a constant 10 s, and the route is looked up each second of waiting. Pieces alone did not mend the seed, since an idle partition's second of patience still closed the link.

**What is left.** With bodies of up to 400 KB and 30 to 40% loss, the archive fell over 15 s behind in 31 of 80 seeds before and 29 after, and in 30 with no time-out at all. One connection carries no more there. At 20% it was 1 of 40 before and 2 after.

**Cost.** If a link dies silently and its node stays the primary, the archive dials again after 10 s instead of 1 s.

**Test.** `ArchiveTest`.
