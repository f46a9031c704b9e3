# A new version's load erased stored values

**Found by** a tester, on real processes. A `load` that forgot a field erased 200 of 200 values, with no alarm.

**Cause.** Only what a write had just saved was compared with what came back. By then the field was gone on both sides.

**Fix.** What is loaded from the rows is saved at once, and must still have each stored value. A heap is checked when its version changes. A key's row names no version, so it is checked once the lineage has more than one. Reads of such a key go on, and its writes are dropped. `@Migrates` turns the check off.

A version that came under an earlier release could not have the mark, so the lineage lists those that are checked. Without that, a tester's unchanged service dropped the writes of 80 of 100 keys once only Understudy was upgraded.

A first draft looked only for fields that had become empty. It missed fields within collections, and defaults other than zero. Plain equality would refuse every state that notes when it was saved.

**Not covered.** A `long` above 10^9 or an `Instant` whose greatest value has risen is taken for such a time. Values that move between the items of one collection are not noticed.

**Test.** `StateGuardsTest`.

**Cost.** A class that migrates, or that drops entries by the time in `load` or `save`, needs the mark.
