# `incident` and `replay --dir` missed what was logged before a regrouping

**Found by** reading the code. No release had it.

**Cause.** `incident` read only a partition's present stream, and `replay --dir` left out the log that a gathered partition had had to itself.

**Fix.** A member names the ended logs that it still has of a partition, and both read them in the order of their numbers.

**Test.** `StreamBackupTest.anIncidentAndAReplayHaveWhatWasLoggedBeforeAGathering`.
