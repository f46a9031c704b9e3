# A torn write could be mended into a wrong entry

**Found by** reading the code.

**How it showed.** In a test of the log, a last batch of 1 MB with one stale sector came back as an entry. About one such batch in 500 does. It was not shown on real processes.

**Cause.** The bit that the batch's CRC-32C located was confirmed by its section's CRC-32C. Any error within one section that fools the first fools the second too.

**Fix.** Each batch ends with a CRC-32 of another polynomial, which must confirm the mend. It has the form of the unused record of other nodes' marks, so the last release reads it and no feature level is needed. The code that wrote those marks is gone.

**Tests.** `MendingTest.aTornBatchThatIsOneBitFromItsChecksumIsDropped`, which fails without the fix.

**Cost.** Ten bytes and one more checksum for each batch. Batches that earlier releases wrote are no longer mended: a wrong bit there counts as a tear or as damage.
