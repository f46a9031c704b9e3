# The wait for a stand-in's copy began only with a write

**Found by** two testers on real processes (`checks/bugs/standby/planned-stop-with-two-replicas-stalls-writes`, `operator/timers-wait-for-a-stand-ins-whole-copy`), and by exploration.

**How it showed.** With two replicas, a node's planned stop took 10 s and writes then waited 3 s more. In a partition that nobody wrote to, timers were 64 s late after a failover.

**Cause.** The stand-in was proposed once a write had waited. A leaving member lets no write wait, and a timer did not count as one.

**Fix.** The time runs from when the partition needs a stand-in (`CopyWait`). A member that still works is kept for as long as it does.

**Cost.** That stop still takes its 10 s, which the copy uses. With `min_copies = 2`, writes wait for the rest of the copy, so drain such a node first. An idle partition counts as alone after 8 s.

**Test.** `StandInTest.aWriteThatComesLongAfterTheFailureDoesNotWaitAnew`.
