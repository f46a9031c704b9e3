# A forced switch fired timers early

**Found by** reading, and shown in the emulator. A standby whose time is a minute ahead of its source's is promoted by force. Every timer of the next minute fires at once. `promote` warned, but only if no node had restarted since the source was lost.

**Cause.** The difference was one field in memory, in which 0 meant both "they agree" and "never compared". And a warning stops nothing.

**Options.**

| Option | Verdict |
|---|---|
| Store the difference with each partition's steps | It was the plan. But it needs a new stored field, and it would vouch for a clock across a reboot or an `accept-clocks`, which is just when a clock changes. |
| Shift the timers by the difference | That takes the source's time for the right one. Nobody knows that. |
| Let each primary decide as it is promoted | No new command, but some partitions would pause and others not, and the dry run could not say which. |
| Count the partitions whose node knows a bound, and pause all unless all do | Chosen. |

**Fix.** `ClockSkew` keeps both bounds of a poll, and moves them with any later step of the standby's own time. A node reports its partitions as in step only if both bounds are within a second. An older node reports none. Unless all are in step, `promote --force` sends `PromotePaused`, which writes the row that `restore --at` uses, in the same entry that opens the partition.

**Cost.** A restart of a standby's node after the source's loss, or a last poll of over a second, costs the operator one `resume-timers`. Below feature level 3 it can only warn.

**Tests.** `StandbyClaimsTest.norAfterARestartWithoutTheSourceAndItsTimersThenWaitForTheOperator` and the two before it. On real processes, `PausedTimersTest.aForcedSwitchPausesThemUnlessItKnowsTheSourcesTime`.
