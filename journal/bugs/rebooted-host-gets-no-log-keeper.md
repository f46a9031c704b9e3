# Containers on a rebooted host got no log keeper

**Found by** a tester of [the signs of a machine](log-keeper-on-the-last-nodes-machine.md), before their release (`leads/rebooted-host-of-containers-gets-no-log-keeper`).

**How it showed.** All processes ran in containers on one host, which rebooted while one node was away. When a second node failed, writes waited until one returned. Release 0.7 went on after 10 s.

**Cause.** The absent node's record kept the old boot id, and passed for a second machine. So the new one was no longer a sign that all nodes share, and it ruled out every manager.

**Fix.** When a node leaves the boot id that all nodes shared, the managers forget it for the others. That sign ruled nobody out before either. Nodes that still run there report it again.

Leaving absent nodes out would not do: their boot ids are what tells a last node from a trial.

Also, a manager on another kernel was preferred only if it was in another zone too. Those are now two preferences.

**Cost.** One pass over the nodes when one registers after a reboot.

**Tests.** `LogKeeperTest.norDoesItAfterARebootThatOneNodeHasMissed` and `butAManagerOnAnotherKernelComesFirst`.
