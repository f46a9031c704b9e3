# A lossy `load` can erase a text that notes the time (open)

**Found by** a tester, on real processes. It erased all 100 notes, with no alarm.

**Cause,** by reading. `StateChange` excuses a whole field if it differs between two saves.

**Fix to try.** Still compare the text without its times, if that is steady. None has been tried.

**Test.** `checks/bugs/upgrades/lossy-load-erases-a-text-that-notes-the-time` is expected to fail.
