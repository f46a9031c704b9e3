# A new watch saved a cursor that released nodes refuse

**Found by** a tester of the fix for cursors that never became too old.

**Showed as** "not in this history" at the second run, against nodes of e2c9c0e7.

**Cause.** The new kind of cursor did not wait for its feature level.

**Fix.** It does. Until then a saved cursor can still pass over expired events.

**Test.** Only `checks/bugs/callers/watch-cannot-resume-before-the-nodes-are-upgraded`, since it takes the real release.
