# After a restart, `status` counted a restore's closed partitions as serving

**Found by** reading the code. No release had it, and the partitions refused calls as they should.

**Cause.** A partition's mode is stored with its request ids, and a stream's term reads none of those.

**Fix.** A restarted node asks the first partition of each stream that it leads. If a restore has closed that one, it asks all.

**Test.** `RestoringStreamsTest`.
