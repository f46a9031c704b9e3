# The managers threw away a vote that came late

**Found by** tracing seeds 60320729 and 60314293 of 6434e623. It had been [suspected](../takeovers-that-give-way.md) that the managers can lack a leader although enough are up.

**Cause.** A candidate waits for votes about as long as its own disk suggests, and then holds a new trial, during which it ignored the votes of its term. After a reboot of all managers it needs every vote. With one disk at 0.9 s a sync, election after election failed for 5 s, until the seed's next fault left too few. At 2 s a sync no leader was elected at all within 15 s.

**Fix.** A vote counts for as long as its term lasts and has no leader. That is Raft's own rule, and the model's.

**Test.** `EvidenceTest.aVoteThatComesLateFromASlowDiskStillCounts`.
