# A node that started empty answered from a lossy `load`

**Found by** a tester of release 0.7. A `KeyState` service got a version whose `load` forgot a field, and its nodes were replaced on empty volumes. All became ready, and 50 of 50 reads lacked the field, with no alarm.

**Cause.** A node checks a new jar at its start, against the states that it holds. An empty one noted the jar as checked. Only writes check the state that they find.

**Fix.** A new directory's jar stays unchecked until the node has its copies. It then runs the same check while it serves, is not ready before that ends, and exits if it fails. Meanwhile each read checks its own state as a write would, so the node may lead at once and no failover waits. A node that owes no copy is ready, and checks the first that it is given. It skips all this if the cluster has never had other code and is at this build's level.

A restore or a forced switch must open whatever it brings. Each primary then checks its `KeyState` states as reads with a call's limits, and raises an alarm for a partition in which one fails.

**Options turned down.**

- Checking every copy that a running node receives. One bad state would pass from node to node, and end each. Only a node that has never had a checked copy can end now.
- Checking before a copy counts as a member. That lengthens the time for which a partition has one copy.
- Checking reads until every node has the jar. For a `KeyState` the enabled schema keeps its first version, so no node knows when that is.

**Cost.** In a cluster that has ever changed its jar, a replaced node reads its data once more before it is ready. Until then a read of a state that it has not seen costs one more `load` and `save`. If the cluster holds a state that fails the check, such a node needs `--skip-state-check`.

**A second fix.** A state could still come after the check: in a copy, in an entry from a primary with the earlier jar, or in a restore. No moment is known after which none can. So once a cluster has had two jars, every read checks the state that it loads, unless its worker has lately checked or saved those bytes. A read is dropped only for a lost or changed value, since new values or another order leave its answer right.

My first version did so on every node, and four stories failed: a time that `save` notes anew, or a table in another order within a text, looks just like a loss, and release 0.7 promises that such states can be read. So `--skip-state-check` still answers those reads. It was also the way to save the check's time, which would have kept the bug in every `cluster restart`. That use is now `--states-passed`.

A tester then found that it dropped reads in a sound upgrade (`leads/old-node-drops-reads-of-a-new-field`): an old node cannot save a state that has a later version's field. It now reads such a state unchecked, as release 0.7 did.

In such a cluster a read of a state under 2 KiB costs two checksums more, twice, and one of a state that is not among the worker's half million fingerprints a `load` and a `save`. That is counted, not timed.

**Tests.** `NewNodeCheckTest`, `CheckServiceTest.whatOpensUncheckedRaisesAnAlarm` and `leads/new-node-with-a-lossy-load-answers-wrongly`.
