# A load that sorts reordered acknowledged writes

**Found by** a tester, on real processes. Jobs that were added as c, a, d, b, e came back sorted, with no warning.

**Cause.** Saves were compared without their order, since a list of a hash table may come back in any.

**Fix.** If a saved collection has changed only its order, `LostOrder` walks the instance's fields, as a conversion does. The order is lost if one of its lists or queues has the new order, or if collections of those sizes are among them and not among its tables. My first rule had only the sizes, and missed a queue beside the set of its items. At a write, one of the old instance's lists must also have another order in the new one.

Reversing the instance's lists to see which of them feed the save would be exact. But a field may lead to a static list that other partitions are using. So a sorted queue passes if its items are saved as another type and a table has its size, as does an instance that the walk cannot see into. Its answers do not depend on failures, since every write goes on with a loaded instance.

A tester found two faults in that. A table that is saved as one flat list was taken for an equally long history, so no key could be written after any upgrade. Where the old instance is gone, sizes now count only if the instance holds no table of several items. Beside one, a new version's sorted queue passes if its items are saved as another type. And a `load` that sorted passed if it also filled a field of the items. They are now compared once more, without the fields whose values have changed.

A version that came under e2c9c0e7 keeps that release's check, or an upgrade of Understudy alone would drop its writes.

**Test.** `StateGuardsTest`, and `checks/bugs/upgrades/sorting-load-passes-the-check-of-a-write`, `listed-hash-table-blocks-writes-after-any-upgrade` and `sorting-load-passes-beside-a-filled-field`.

**Cost.** One more save and two passes over the state, for a write whose state does not come back byte for byte, and two more passes if a value has changed.

The guess has since been [replaced by an experiment](load-check-guessed.md).
