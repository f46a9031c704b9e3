# A stand-in of a recovered partition waited for a needless flush

**Found by** exploration, seed 964029449. Its scenario missed P4 with 16 of 24 seeds.

**Cause.** A replica that begins anew in a recovered partition acknowledged nothing until its erasures were flushed, lest a crash bring back a state of the history that was given up.
On busy stores with syncs of 0.8 s that took 4 to over 8 s. The primary dropped it, and it erased its copy and began again. It waited even if it had never held the other history.

**Fix.** `HeldHistories` knows for each partition whether this boot may have stored an earlier history. Only then is there a wait. A node that deletes such a copy flushes at once, before any write needs it. 40 of 40 seeds pass.

| Tried first | Seeds that still failed |
|---|---|
| More patience with a slow learner | As many as before |
| Flushing only the partition's own store, and counting earlier flushes | 12 of 24 |
| Knowing the histories, without the early flush | 5 of 40 |

**What remains.** A node that still has the other history when it is needed must flush first.

**Cost.** One flush when a copy from before a recovery is deleted.

**Test.** `OpenScenariosTest.aSlowStandInServesInTimeLongAfterARecovery`. `RecoverTest` guards the flushes that are needed.
