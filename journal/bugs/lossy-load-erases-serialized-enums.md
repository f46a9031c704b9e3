# A lossy `load` can erase enum constants in serialized bytes (open)

**Found by** a tester, on real processes. It erased 100 of 100 values, with no alarm.

**Cause,** by reading. `FieldValues` leaves a stream's back references out, since they move with a [hash table's layout](serialized-table-drops-writes.md). Every use of a constant after its first is one. That fix stays, as right services lost their writes without it.

**Fix to try.** Digest what a reference points to. None has been tried.

**Test.** `checks/bugs/upgrades/lossy-load-erases-serialized-enums` is expected to fail.
