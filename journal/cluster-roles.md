# A cluster's role

**Problem.** Only a partition's rows said that it was a standby's, had handed over, or had yet to stop its parent. `recover`, `restore --give-up` and a second switch each made it forget, and then two clusters served one key.

| Option | Verdict |
|---|---|
| Refuse those commands in such a cluster | The refusal needs the same memory, and a lost region would bar every later switch. |
| An emptied partition asks its neighbours | All of them may have been emptied. |
| **The managers keep a `Role`** | Chosen. It goes with every delta, so a node has it before the configuration of a recovered partition. |

The role closes a partition at once, on the worker. `RoleDuties` then logs the matching transition, so that all else goes on reading the partition's own state. The partitions still decide a switch, so no caller waits for managers during one.

## Who may change it

An operator's command may make any change. A node may report three things: that a partition has handed over, unless the cluster never had a standby; that an old cluster has stopped; and, while the managers have no role at all, what its partitions are. The last is how upgraded clusters learn theirs.

The role lists the admitted standbys. That keeps out no node that lies, but one flag for all [let a dismissed standby back in](bugs/dismissed-standby-takes-over-later.md).

One partition's final seal now stops all of its cluster. So a forced switch that leaves partitions closed stops their parents too. Those can still be copied.

## What it does not cover

Nodes store the role for a rebuild. Managers that are restored from older images were thought to forget it, but `ClusterRoleTest` shows that they have it again within seconds, if nodes that know it are up.

Below feature level 2 there is no role. Each promoted partition therefore still tells its own parent.
