# An interrupted `--start-over` counted as done

**Found by** a tester, who stopped `for-each --start-over` while it listed the keys. The advised command without that option then said that it had run for every key, and 0 of 1,000 had been called.

**Cause.** The new run was noted only after the listing, which can take hours.

**Fix.** It is noted first, and the command says so. A command that has finished is now also refused before any listing.

**Test.** `KeyJobTest.aNewRunIsNotedBeforeItsKeysAreListed`, and `restore/interrupted-start-over-counts-as-done`.
