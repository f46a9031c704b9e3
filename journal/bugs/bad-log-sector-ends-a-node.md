# One unreadable sector of the log ended a node

**Found by** a tester of release 0.7 (`recovery/bad-sector-in-an-older-log-file-ends-every-start`, `bad-log-sector-ends-a-node-when-a-peer-returns` and `bad-log-sector-and-a-return-stop-the-last-node-for-good`).

**How it showed.** A node exited some seconds after each start, or when a peer returned. On a last node that threw away the only state with those entries, though the log keeper had them.

**Cause.** Reads run over gaps and serve many partitions. One failure failed them all, and 25 in a row ended the process.

**Fix.** A read that fails is repeated section by section, so it fails only what lies in the sector. After 3 s those entries count as unread, as they would at a start. The log keeps its shape, and three things can end that:

1. The place can be read again (`UnreadSection`).
2. A primary fetches them from a follower, by index and term, and logs them anew (`UnreadFetch`). For that the log now knows the first missing entry, and not only the last. Callers wait for up to 3 s, where they were refused at once.
3. A checkpoint covers them, or a peer's state replaces this one.

**Cost.** None while reads succeed. A node whose disk reads nothing at all no longer exits for that. Its replicas stop, and hand over.

**Tests.** `FailedReadsTest.aBadSectorFailsNoReadOfThePartitionsAroundIt`, `readsThatKeepFailingCutNothingAndGoOnOnceTheErrorHasPassed` and `anotherLogsCopyReplacesUnreadEntriesForGood`. `BadSectorTest.aPrimaryThatMeetsOneWhileItFeedsAPeerRunsOn` and `aLastNodeThatStartsWithOneFetchesItsEntriesFromTheLogKeeper`.
