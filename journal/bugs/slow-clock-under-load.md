# One slow clock under load deleted data early

**Found by** a tester, on real processes. Posts went a day early, with no alarm.

**Cause.** A congested link had no vote, and a node without votes took its own clock.

**Fix.** A slow link only widens a reading, and without peers the time does not move.

**Test.** `OneTimeTest`.

**Cost.** See [one time](../one-time.md).
