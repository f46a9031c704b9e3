# A `save` that changed its own fields stopped the backups

**Found by** a tester of the fixes to services. `save` sealed an open buffer into a list of chunks. Every backup stopped within seconds, and after one kill two of six partitions waited for `resume`. 6434e623 passed that run.

**Cause.** The primary now [saves after a write](write-leaves-an-unsavable-state.md), and its backups do not, so their chunks differed. The manual had no rule against such a `save`.

**Not fixed in the product.** Each replica has always checkpointed at moments of its own, so by reading, this service would have differed under 6434e623 too, after its first checkpoint. We did not run that.
Undoing the check would bring back acknowledged states that can never be saved. The rule is now in the Javadoc, and the changelog has the step.

**Left to try.** Logging which writes are checked, so that all replicas save alike. The alarm could also name `save`, where it now blames the write.

**Test.** `HeapValuesTest.aSaveThatTidiesItsFieldsStopsNoReplica`, expected to fail.
