# An archive ran on through a `recover`, and claimed the writes that were given up

**Found by** a tester of the operator's tools. Writes were acknowledged and lost between two of the archive's questions. It went on, and printed that it had every write.

**Cause.** A primary reported another history only if the archive's own last entry was gone.

**Fix.** It also does if the partition was recovered after that entry's term. The archive then ends with its last true time.

**Cost.** An archive also ends at a recovery that lost nothing. A backup that begins before a recovered partition has committed its first entry fails, and must be run again.

**Test.** `ArchiveTest.itEndsAtARecoveryThatGaveUpWritesWhichItHadNotFetched`.
