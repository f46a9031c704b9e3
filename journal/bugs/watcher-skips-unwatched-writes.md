# A watcher skipped the events of writes that nobody watched

**Found by** exploration, in seed 202701109097 of f0b6ed9a. Release 0.6 has the bug too.

**How it showed.** A reader of a key got two events in a row, and never the one between them.

**Cause.** A primary keeps the entries that have yet to commit only while the partition has a watch. If the last watch ended and another began before a slow commit, the entries on both sides of that gap were pushed as one unbroken run.

**Fix.** The entries go with the last watch. A watcher is owed only the writes that run after it has come, and reads the others.

**Not chosen.** Splitting the run at the gap also made the seed pass. It would still push the earlier part as the key's latest, so a reader could wait behind it although a later event had committed.

**Test.** `WatchesTest.aWriteThatRanWhileNobodyWatchedIsNotSkipped`. At first it passed without the fix, because the reader's own read was answered before the push. It now lets the client keep the push for its next reader.
