# A `save` that changed its instance erased the state

**Found by** a tester, on real processes. A new version's `save` emptied its queue, and the upgrade alone lost 200 of 200 writes, with no alarm.

**Cause.** The instance whose save had been checked went on to serve, and its next save was stored. What differs between two saves of one instance was excused, as a noted time is.

**What failed.** Three rules tried to recognise such a `save` and refuse it: by a shorter second save, by values that it lacks, and by a third save. Testers passed them with `sumThenReset` and `poll`. A review found that one which lowers a number each time passed the last, and a test then turned 3 stars into -2.

**Fix.** An instance that has saved serves no call, on a node or in the test kit's model. So it does not matter what `save` leaves behind, and the rules are deleted. At an upgrade a field is excused only if it also differs between the first saves of two instances. Those alone would excuse an id that a constructor makes up and `load` forgets.

**Cost.** One more load for each write of a `KeyState`, each save of a `HeapState`, and each state that is read from its rows. It was not timed. A `save` that counts itself in the stored state needs `@Migrates` in a new version, since it looks like one that spoils a value. The API has always forbidden both.

**Tests.** `ChangingSaveTest`, of whose cases six failed before, and `draining-save-…`, `resetting-save-…` and `polling-save-…` in `checks/bugs/upgrades`.
