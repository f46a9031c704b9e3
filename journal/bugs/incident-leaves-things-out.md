# `incident` left out the managers' settings and imported writes

**Found by** a tester of release 0.7, with `checks/bugs/user/incident-leaves-out-the-managers-settings`, `checks/bugs/user/incident-leaves-out-imported-writes`, `checks/bugs/user/one-large-call-empties-an-incident`.

**Showed as** a file without `streams`, `regroup`, `min_copies` and `copy_delay`, with 1 of a key's 4 writes, or with no call at all.

**Cause.** It asked only a node for settings, skipped every system command, and let a call that could never fit displace all others.

**Fix.** It takes those settings from the managers' status, which has a new last field for two of them. It skips only the calls that the emulated service makes again, those of timers and messages, and says if an operator has erased keys. A call that cannot fit is counted and left out.

**Test.** `IncidentTest.theManagersSettingsCountAndNotWhatANodeWasGiven`, `LoggedCallsTest`.

**Cost.** A few bytes in a status. Managers of 0.7 do not give `copy_delay` and `regroup`, and the command says so.
