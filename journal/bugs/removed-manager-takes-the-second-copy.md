# `remove-manager` let the second copy go

**Found by** a tester of release 0.7 (`leads/manager-replaced-by-hand-takes-the-second-copy-away`).

**How it showed.** An operator replaced the manager that kept a last node's log, and did not move `kept-logs`. With the node's disk, 40 of 60 writes went.

**Cause.** The command asked only Raft. A new keeper begins at the commit point.

**Fix.** It refuses while a configuration names that keeper, which ends once two nodes have the state. `--despite-kept-logs` is for one who moves the directory, or whose disk is gone. The keeper of a manager that has been removed, and still runs, is no longer named.

From level 4, a keeper that follows another stand-in also fetches what that had logged, behind the new writes. The primary names the commit point at which the state ceased to be on two machines, or its log's base if it has restarted since. The keeper gathers the entries on its shelf and joins the two logs, by the code with which a stand-in fills its gap. It gives that up beyond three quarters of its room, which new writes need more. Until it has them, `status` says so, and does not claim that a stand-in has the writes.

To begin the new log at that point would have been simpler, but writes would wait for up to 1 GiB.

**Cost.** A script that replaces a manager beside a last node needs the option. Each change of keeper copies the kept log once, and the new one has that much less room for writes. `remove-manager` still refuses an earlier keeper whose entries the present one has fetched.

**Tests.** `LogKeeperTest.itsManagerIsNotRemovedUnaskedUntilTwoNodesHaveTheState`, `oneThatHasBeenRemovedIsNotNamed`, `itFetchesWhatTheLostOneHadLogged` and `statusSaysIfItHasNoRoomForThatAndWritesGoOn`.
