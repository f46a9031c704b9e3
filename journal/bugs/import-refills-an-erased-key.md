# An import filled an erased key again

**Found by** a review, and shown by a tester of release 0.7: `leads/import-brings-an-erased-key-back`. A key that was erased during an import had 1,475 old texts afterwards.

**Cause.** Only callers' writes were held against a key's erasure. A line had no date.

**Fix.** Each part of an import notes the cluster's time, and each line carries that of the part in which it first stood, also when it is mended or tried again. A line from before the key's fence is dropped, and named as a bad one is.

A file may itself erase a key and then fill it, as a history with a deleted account does. By their date its later lines would all be too old. So an erasure notes the date of the line that made it, and lines of that date or a later one pass.

A part that release 0.7 began has no date, and counts as older than every erasure. That release's command sends none, and is not held back.

**Test.** `ImportTest.aLineIsOlderThanAnErasureUnlessALineBeforeItHasErased`.
