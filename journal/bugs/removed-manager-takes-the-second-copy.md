# `remove-manager` let the second copy go

**Found by** a tester of release 0.7 (`leads/manager-replaced-by-hand-takes-the-second-copy-away`).

**How it showed.** An operator replaced the manager that kept a last node's log, and did not move `kept-logs`. With the node's disk, 40 of 60 writes went.

**Cause.** The command asked only Raft. A new keeper begins at the commit point.

**Fix.** It refuses while a configuration names that keeper, which ends once two nodes have the state. `--despite-kept-logs` is for one who moves the directory, or whose disk is gone. The keeper of a manager that has been removed, and still runs, is no longer named.

**Cost.** A script that replaces a manager beside a last node needs the option.

**Tests.** `LogKeeperTest.itsManagerIsNotRemovedUnaskedUntilTwoNodesHaveTheState` and `oneThatHasBeenRemovedIsNotNamed`.
