# A `save` that changed its own fields stopped the backups

**Found by** a tester of the fixes to services. `save` sealed an open buffer into a list of chunks. Every backup stopped within seconds, and after one kill two of six partitions waited for `resume`. 6434e623 passed that run.

**Cause.** The primary now [saves after a write](write-leaves-an-unsavable-state.md), and its backups do not, so their chunks differed. The manual had no rule against such a `save`.

**Fix.** The primary decides as it logs a write whether the state is saved after it, and the write's note says so (`Note.Held`). Every replica then saves at the same writes, also in a replay. Only a primary drops a write for a failed save.

A checkpoint or a copy still saves at a moment of the replica's own, as in 6434e623. If the last write was followed by a save, a `save` that seals or compacts finds nothing left to do there.

**Cost.** Backups and replays repeat those saves: up to 4 MB a second for each loop that leads.

**Left open then.** A `save` that changes something at every call, or one that tidies in a partition too large or busy for a save after each write, makes replicas differ at a checkpoint or a copy. They stop, so no answer is wrong. The cure would be to make checkpoints and copies only from logged saves, which a backup cannot ask for. The manual has the rule.

**Tests.** `HeapValuesTest.aSaveThatTidiesItsFieldsStopsNoReplica` and `norDoesItAfterAFailoverACopyOrARestart`. `norDoesASaveThatChangesItsFieldsEveryTime` is expected to fail.

**Ended** by [one write path](../one-write-path.md). Only the primary saves now, and all three tests pass.
