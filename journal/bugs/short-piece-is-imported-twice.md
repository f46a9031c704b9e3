# A short piece of a large file was imported twice

**Found by** the author of the [comparison of files](../files-that-overlap.md). Three lines from the middle of a file of 163,847 lay between two fingerprints, and ran again.

**Cause.** "No fingerprint matches" was taken for "no line is shared", even in a file that is shorter than the step between two fingerprints.

**Fix.** Such a file cannot be compared, so it is refused unless it is declared new. Any file that is one run of an earlier one's lines is now refused: it either has a fingerprint or is too short.

**Cost.** After a file of a million lines, a new one of under 128 needs `--as-new`.

**What remains.** A longer file that shares only a few lines. To see every such line takes a hash of every line, whose costs are in the design's table. I did not build that. Refusing all files under a 256th would nearly always catch a filtered copy too, but would make `--as-new` a habit, and that waives the lines which do match.

**Tests.** `SurveyTest.norDoesAShortPieceFromItsMiddle`, and the marked `norDoesOneAmongNewLines`.
