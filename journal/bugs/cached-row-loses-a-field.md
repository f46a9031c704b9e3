# An old node rewrote a cached row without its new field

**Found by** the developer who wrote the guard for rows that a write decodes itself.

**How it showed.** During an upgrade, an old instance decoded a row with a later version's field and kept it in a field. A later write encoded it, and the new field was gone.

**Cause.** `RowGuard` forgot at each write what had been read in part, and did not look at reads.

**Fix.** It looks at every call. An instance that has read a row in part is replaced before its next write. Fields are only a cache, so that write reads the row again, and is dropped if it would rewrite it.

**Not chosen.** Dropping every later write that encodes the type would punish writes to other rows for a harmless read.

**Cost.** A read walks each row that it decodes once more, and an old node loses its caches more often during an upgrade. A static field is not covered, and is no valid cache.

**Tests.** `MeaningTest.anOldVersionThatWouldRewriteACachedRowWithoutItsNewFieldIsDropped` and `soIsOneThatAReadHasCachedAndNoOtherWriteIs`.
