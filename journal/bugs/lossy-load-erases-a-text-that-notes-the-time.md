# A lossy `load` erased a text that notes the time

**Found by** a tester, on real processes. It erased all 100 notes, with no alarm.

**Cause,** by reading. `StateChange` excused a whole field if it differed between two saves.

**Fix.** [One exact rule](../exact-save-and-load.md), and `StateChange` is deleted.

**Test.** `checks/bugs/upgrades/lossy-load-erases-a-text-that-notes-the-time`. Its first and third versions now take the time in the write, since one that reads the clock in `save` can store nothing.
