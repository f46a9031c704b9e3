# One bad sector made a stand-in erase its sound log

**Found by** a tester of release 0.7 (`recovery/damaged-log-makes-a-stand-in-erase-saved-writes`).

**How it showed.** A stand-in returned to a last node whose log had a damaged sector, and that node's disk then died. 41 of 61 writes were lost, though no other disk was harmed.

**Cause.** [An earlier fix](returning-stand-in-erases-its-log.md) had the last node trim nothing, so that everybody could catch up. Damage trims it all the same. The primary then told the stand-in to begin a new log, and it obeyed. A former with the state likewise shelved that and stood in, if the other member was dismissed. No recovery leads from there into its own new log.

**Fix.** The guard is now where the bytes are dropped, in `LogAligner.resetTo`. A former without a state whose log may be the second copy (`Config.countsOnLogOf`) first fetches a copy, and then goes on from that. It needs no new message, so it also holds under a primary of 0.7. One with the state waits likewise. If a later former has the state, the log is needless and nothing changes.

**What failed first.** With the guard alone, writes waited for the whole copy: the returned node was up, so no log keeper was offered. Such a former now counts as absent once it has failed to follow.

**Cost.** None on the write path. In that case a manager logs the writes in place of the node. Below level 3 writes wait for the copy.

**Tests.** `StandInsInTurnTest.alsoIfTheLastNodesLogIsDamaged` and `writesGoOnBesideOneThatKeepsItsLog`. `LastNodeSearchTest` draws damage and passing read errors beside a last node, whose disk exploration spares. The model has the rule `KEEPS_ITS_LOG_UNTIL_THE_COPY`.
