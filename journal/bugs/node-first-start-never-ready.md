# A node that started before the managers was never ready

**Found by** a tester of the operator's commands, on real processes (`checks/bugs/operator/node-first-start-never-ready`).

**How it showed.** After a clean stop, a supervisor started a node first and waited for `/ready`, so it never came to the managers.

**Cause.** Only a leader's word made a node ready.

**Fix.** A node that has its data and has met no leader for 3 s greets the peers that it last knew (`ColdStart`, and the new file `peers`). It is ready while all of them turn it away, since then no partition can give it a copy.

**What failed.** The first try made a node ready when no manager could be dialled. It had no effect, because the probe still asked for a registration. It was also wrong twice. It would have hung once one manager of three ran. And a node that had missed writes would have been ready beside their only holder, whose disk a supervisor takes next. A tester of the second try found that it waited for a removed node's machine, so it now asks only those that its charter lists. The tester also saw that any refusal counted as idle, even one of this node's build or certificate. Now only a closed port or a node that does not serve yet does, which has no test of its own.

**Cost.** One small file is written at each start and when an address changes. A node whose peers' machines are silent, or whose directory an earlier release left, still waits for the managers.

**Test.** `ReadinessTest.soDoNodesThatStartBeforeTheManagers`, `soDoMachinesThatEachHaveAManagerAndANode` and `withoutManagersANodeIsUnreadyBesidePeersThatHaveGoneOn`.
