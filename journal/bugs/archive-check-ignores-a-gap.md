# The check of archives ignored a gap

**Found by** exploration, in seed 10100015308 on 8430bd27: "the archive joins two histories at entry 2".

**Cause.** The checker. The archive had entry 1, was told of a recovery, and began again from a copy at the new history's entry 1. The checker took the old entry 1 for the one before the new entry 2.

**Fix.** The first entry after a copy is not compared with the one before. Every other entry still is.

**What failed.** The first fix noted that entry, and nothing read the note.

**Test.** `CheckersTest.anArchiveEntersARecoveredHistoryOnlyByACopy` shows both sides.
