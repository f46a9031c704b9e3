# A new version's load erased stored values

**Found by** a tester, on real processes. A `load` that forgot a field erased 200 of 200 values, with no alarm.

**Cause.** Only what a write had just saved was compared with what came back. By then the field was gone on both sides.

**Fix.** What is loaded from the rows is saved at once, and no field may then hold fewer items, or fewer values other than zero and empty ones. A heap is checked when its version changes. A key's row names no version, so the latest of several versions checks every row. A step back ends that. Reads of such a key go on, and its writes are dropped. `@Migrates` turns the check off.

A version that came under an earlier release could not have the mark, so the lineage lists those that are checked. Without that, a tester's unchanged service dropped the writes of 80 of 100 keys once only Understudy was upgraded.

A first draft looked only for fields that had become empty. It missed fields within collections. The next compared every value, but for numbers that looked like times. A tester's service that noted the time as text then dropped all writes.

That narrower check [missed other defaults](upgrade-resets-values.md).

**Test.** `StateGuardsTest`.

**Cost.** A class that migrates, or that drops entries by the time in `load` or `save`, needs the mark.
