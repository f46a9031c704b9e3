# An archive that was behind got one entry for each question

**Found by** exploration, seed 973010005: with a tenth of the packets lost, the archive stood still through 18 s of commits.

**Cause.** An answer held what one read of the log gave. That may be a single entry, or eight batches of a quiet partition among busy ones. Each question costs a round trip and a read by the primary, which took seconds there.

**Fix.** An answer is filled from up to eight reads.

**What is left.** That seed still fails, and so does 990019859 with 40% loss. Their traces now show full answers of 256 KB that take 3 s and 8 s or more to arrive, so the link carries less than is written. That is the README's row on lossy links.

**Test.** `ArchiveTest.anAnswerIsFilledFromSeveralReads`.
