# An archive ran on through a `recover`, and claimed the writes that were given up

**Found by** a tester of the operator's tools. Writes were acknowledged and lost between two of the archive's questions. It went on, and printed that it had every write.

**Cause.** A primary reported another history only if the archive's own last entry was gone.

**Fix.** It also does if the partition was recovered after that entry's term. The archive then ends with its last true time.

**The twin,** which a second tester showed: after `write-off`, a member on an old image goes on likewise. The archive now also ends at a term that began on doubted logs beside a written-off member.
It does not end at a rebuild of the managers, which may have [missed a history](rebuild-forgets-a-recovery.md) too.

**Cost.** An archive also ends at a recovery or such a write-off that lost nothing. A backup that begins before a recovered partition has committed its first entry fails, and must be run again.

**Test.** `ArchiveTest.itEndsAtARecoveryThatGaveUpWritesWhichItHadNotFetched` and `itEndsWhereAWriteOffLetAnOldImageGoOn`.
