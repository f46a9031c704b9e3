# An excursion of the clocks kept events for a year

**Found by** a tester, on real processes. Later events never expired.

**Cause.** Writes were stamped with a time that followed jumps, and cursors never go back.

**Fix.** No use of the time follows a jump.

**Test.** `OneTimeTest`.

**Cost.** See [one time](../one-time.md).
