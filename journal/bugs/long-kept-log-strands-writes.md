# A takeover that was fetching a long log was given up

**Found by** a tester of release 0.7 (`recovery/long-kept-log-strands-writes-beside-two-returned-nodes`).

**How it showed.** Two nodes returned beyond a cut, beside a keeper with 900 MB. Each was tried for 5 s, and the partitions went back to the last node for good. Writes were refused once the keeper was full.

**Cause.** The try had a fixed length, in which the whole log had to be fetched.

**Fix.** A node reports the takeovers that have just been given entries, and a try ends 5 s after the last such report. A long one is [cut into pieces](try-beyond-a-cut-has-no-bound.md).

**Cost.** Calls wait for each try. To fetch before the primary is deposed would avoid that, and is not built: a former has no attachment to the keeper until it leads.

**Test.** `LogKeeperTest.alsoIfTheyNeedLongToFetchIt`.
