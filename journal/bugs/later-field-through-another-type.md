# An old node erased a new field through another type

**Found by** a tester, on real processes. It moved the record into a list, a message or a timer.

**Cause.** The guard compared whole shapes, and only those of codecs.

**Fix.** It notes the records that were read in part, and drops a write that encodes one anywhere.

**Test.** `StateGuardsTest`.

**Cost.** During an upgrade, a write that encodes another record of the same row is dropped too.
