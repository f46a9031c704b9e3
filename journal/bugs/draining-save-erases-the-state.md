# A new version whose `save` emptied its queue erased the state

**Found by** a tester, on real processes. The upgrade alone lost 200 of 200 writes, with no alarm.

**Cause.** Only the first save was checked, and the second was stored. What differs between two saves of one instance was excused, as a noted time is.

**Fix.** Code that loads what other code may have saved saves twice. It is refused if the second save lacks values that a new instance still gives. My first rule also asked that it be shorter, and a second tester passed it with `sumThenReset` (`upgrades/resetting-save-makes-an-upgrade-erase-counts`). My second refused a `save` that counts itself, so values that a third save changes again are excused. That let in one which takes an item each time, so a shorter save is never excused.

**Not chosen.** Going on only with instances that have never saved. That costs a load at every write. A first version with such a `save` loses its first write in any test.

**Cost.** One more save at a heap partition's upgrade, and at each load of a key once the service has had two versions.

**Tests.** `StateGuardsTest.aNewVersionWhoseSaveEmptiesTheStateErasesNothing` and `upgrades/draining-save-makes-an-upgrade-erase-the-state`.
