# `check` refused a history with half a surrogate pair in a map's key

**Found by** a tester of services, in a file that `drill` had written.

**Cause.** Jackson's parser refuses that in a name, if it is escaped.

**Fix.** Those escapes are undone first. Parsing the line as text was not enough.

**Test.** `HistoryFileTest.aKeyOfAMapMayHoldHalfASurrogatePair`.
