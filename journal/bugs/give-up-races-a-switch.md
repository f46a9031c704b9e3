# `restore --give-up` could empty a standby that was being promoted

**Found** as a suspicion that the guard against emptying an only copy left open, and shown on real processes.

**How it showed.** The source handed over after the guard had passed. The standby was emptied and opened, and the source's callers read an empty inbox with no error.

**Cause.** The guard only read that the source still served. Nothing kept a planned or a forced switch from beginning afterwards.

**Fix.** The standby's managers order the two. A switch changes their role before it does anything final. `Discharge` reads the role, makes its checks, and commits only if the role is still that one. From then on the role bars every promotion, and `standby --of` too until the partitions are empty.

| Option | Verdict |
|---|---|
| Let the source's partition 0 decide | A forced switch never asks it. |
| Take a role without a source for one that is given up | `standby --none` can record such a role before an upgraded standby's nodes have told theirs. |

**Cost.** Callers wait for one more commit of the standby's managers in a planned switch. An interrupted `--give-up` cannot be taken back, and `status` says so. Below feature level 2 a standby cannot be given up.

**Tests.** `DischargeTest` starts both commands at many distances, and holds one back before its commit. Only that last story fails without the comparison of the roles. `GiveUpRaceTest` runs both kinds of `promote` between the command's halves.
