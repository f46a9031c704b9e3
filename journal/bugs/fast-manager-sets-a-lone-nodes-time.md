# A fast manager made a lone node's timers a day late

**Found by** a tester, on real processes, as a regression from [taking the manager's clock as the second](last-node-trusts-its-clock.md).

**Cause.** Two clocks cannot tell which is wrong, so timers were set by the later.

**Fix.** Two further witnesses. A node keeps the agreed time in its boot memory, as an offset from the monotonic clock, which runs on when a process restarts. That breaks a tie, and does nothing else, since the machine may have been suspended. And following managers tell their time. Two that side with the node outvote the leader; one may share the node's machine.

**What failed.** Ignoring a manager that is ahead fired a timer a day early.

**What no rule can do.** After a reboot with one manager, a slow node and a fast manager give the same readings. Timers are then late, with an alarm. Nor can they be dated again later: the service gives an instant, which may or may not come from its `Clock`.

**Cost.** Eight bytes of boot memory, and a field in `NotLeader`.

**Tests.** `OneTimeTest.aLoneNodeSidesWithTheClockThatShowsTheTimeWhichItLastAgreedOn`, `OneTimeTest.twoManagersOutvoteAFastLeaderForANodeThatRebootsAlone` and `flows/fast-manager-sets-a-lone-nodes-time`.
