# A lossy `load` erased enum constants in serialized bytes

**Found by** a tester, on real processes. It erased 100 of 100 values, with no alarm.

**Cause,** by reading. `FieldValues` left a stream's back references out, since they move with a [hash table's layout](serialized-table-drops-writes.md). Every use of a constant after its first is one.

**Fix.** [One exact rule](../exact-save-and-load.md), and `FieldValues` is deleted.

**Test.** `checks/bugs/upgrades/lossy-load-erases-serialized-enums`, and `SerializedStateTest`.
