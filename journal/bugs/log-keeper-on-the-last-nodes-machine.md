# The log keeper landed on the last node's machine

**Found by** a tester of release 0.7 (`leads/log-keeper-lands-on-the-last-nodes-machine`).

**How it showed.** A machine's manager and node had different host names, as in `deploy/systemd`. That manager kept the last node's log, and the machine's loss took 20 of 40 writes.

**Cause.** Hosts were compared as text. No other place compares them.

**Fix.** Each process tells the managers a hash of its resolved address and of its kernel's boot id. A match of either, or of the name, rules a keeper out (`SharedMachines`), unless all nodes share that sign. A loopback address is no sign. Among the others, one on another kernel comes first, and then one in another zone.

The signs are stored, since a new leader must know those of dead nodes to tell a trial from a last node. They also come with each report, since a roll restarts the nodes under managers that drop them.

**Cost.** About 11 bytes in each report. [A reboot of the only host](rebooted-host-gets-no-log-keeper.md) needs a rule of its own. Two virtual machines on one host are not recognised, but for their zone.

**Tests.** `LogKeeperTest.norIsOneThatSharesItsAddressOrItsKernel` and `aKernelThatAllNodesShareRulesNoManagerOut`.
