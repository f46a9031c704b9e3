# Two processes with one id and one host name deposed each other for good

**Found by** a tester of the managers, on real processes.

**How it showed.** A frozen machine's node was replaced under the same host name, and the machine resumed. The two registered 600 times in 25 s. Each registration lost all of that node's copies, so its partitions stayed under-replicated, with no alarm.

**Cause.** The managers looked for a running predecessor only if the address differed. They took the same address for proof that the old process had ended.

**Fix.** They probe any predecessor whose connection is still open. The newcomer is refused if that one is still heard a second later, which a dead process's last packets cannot explain.

**Cost.** A node that returns from a power loss registers 0.25 s later, if the leader has not yet seen its old connection end. A second process is refused after a second, and not at once.

**Test.** `RegistrationTest.aSecondProcessWithARunningNodesNumberIsRefusedAndCostsNothing`, whose case with one host name failed before.
