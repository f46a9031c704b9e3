# A forced switch said nothing of 1 to 10 s between the clusters' times

**Found by** a tester, by reading. In the emulator, a standby 6 s behind opened 26 ms after its source was lost, with no warning. For 6 s it would date events before a time that the source had told, and a reader that started there passes over those. A reader with an event's cursor is safe, since cursors only rise. A standby that is ahead fires timers that much early.

**Cause.** The planned switch had a limit of 1 s, and the alarm one of 10 s. The alarm compared times of which one could be from an earlier poll, and `promote --force` knew nothing of it.

**Fix.** Each poll's own two times are compared, against the one limit. Nodes report the difference that they have proved. `status` and `promote --force` show it, and a standby that is behind opens that much later.

**Cost.** Such a forced switch takes up to 10.5 s longer. `Standby` has one more field.

**Left.** Beyond 10 s it only warns, since nobody serves meanwhile. A standby that is ahead only warns, as nothing shows which cluster's time is right. The difference is not stored, so nodes that restart after the source is lost have forgotten it.

**Tests.** `StandbyClaimsTest.aForcedSwitchWaitsUntilTheTimeThatTheSourceHasTold` and `statusWarnsOfAnySkewThatWouldBarAPlannedSwitch`.

What was left is in [the next note](forced-switch-fires-timers-early.md).

**Later.** The wait is gone, since [only a cursor promises no gap](../cursors-not-times.md).
