# A `save` that empties its instance turns off the check of a write (open)

**Found by** a tester, on real processes. With a lossy `load` as well, 5 of 10 acknowledged writes were lost.

**Cause,** by reading. `Saving.differ` takes the spent instance's second save as proof that a field changes by itself.

**Fix to try.** Compare with a twin's first save, as `RoundTrip.lostField` does. None has been tried.

**Test.** `checks/bugs/upgrades/draining-save-turns-off-the-check-of-a-write` is expected to fail.
