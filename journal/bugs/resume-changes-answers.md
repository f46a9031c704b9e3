# `resume` changes answers

**Found by** the audit, as a suspicion.

**It occurs, and only by consent.** After all replicas have stopped, `resume --yes` makes a balance of 100 read 99, or skips an answered write. Without `--yes` it says so and changes nothing, and nothing resumes unasked past a digest that a caller may have seen.

**No fix exists.** It is accepted only when no replica can produce the state that callers saw. The partition can then stay stopped, which is the default, or go on from another state.

One way to get there without a fault of the service was [a backup's checkpoint](backup-checkpoints-a-dropped-write.md), and is mended.

**Tests.** `HeapReplicasTest.anOperatorCanAcceptTheDifference` and `anAnsweredWriteThatFailsInAReplayIsSkippedOnlyByAnOperator`.
