# The last node acknowledged writes on its own disk alone

**Found by** reading the promises against the default of `min_copies`, and shown on real processes (`checks/bugs/operator/last-node-writes-on-two-disks`).

**How it showed.** Two of three nodes were killed. After 8 s the third went on alone. Its disk was then lost, and `recover` gave up all 20 writes since, although the two older copies and all managers were intact.

**Cause.** Only a node could stand in.

**Fix.** [A manager's machine keeps the log](../a-manager-keeps-the-log.md). `LogKeeperTest` has the stories, and the rule `two machines` objects if a partition comes to go on alone at feature level 3.

**What is left.** A log is of use only with a state that reaches its start. If every disk with such a state is lost, `recover` names the loss (`checks/bugs/operator/stand-in-without-the-state`).
