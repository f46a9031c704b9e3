# With streams, a backup failed after every node had restarted

**Found** on real processes, by a backup into the directory of an earlier one. No release had it.

**Cause.** A term that begins after a restart may rest on old images, so the managers record its opening, by the log's index. A position of an earlier term is good if it lies before that index. A partition's position does not show the stream's index, so the node disowned it as soon as the partition had a new write.

**Fix.** The partition keeps [landmarks](../following-streams.md#whether-a-history-has-a-position).

**Tests.** `TracedPositionTest.theSameHoldsInAStream`, and `StreamBackupTest.aBackupOutlastsARestartAndADamagedPack`.
