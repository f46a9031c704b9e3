# Lettuce lost events that had no fields

**Found by** a tester of the work after release 0.7. It took the next entry's id for a field, and gave 3 of 5 events (`callers/lettuce-loses-events-without-fields`).

**Cause.** A record without fields went out with an empty array, which Redis never sends.

**Fix.** Such an entry has the one field `value`, which is empty.

**Cost.** Readers of such events see that field.

**Test.** `RepliesTest.everyEntryHasAField`.
