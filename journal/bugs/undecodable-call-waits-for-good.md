# An undecodable value held up messages and `for-each` for good

**Found by** a tester, on real processes. `failed` showed nothing.

**Cause.** Any such failure was taken, by its text, for an upgrade.

**Fix.** Failures have types. Bad bytes fail a call, and an unknown constant puts it off only if the lineage has a codec that is not enabled. `failed --put-off` lists and discards what waits.

**Test.** `FailedCallsTest`.

**Cost.** `for-each` counts a key that needs another version as failed.
