# `cluster up` ignored some settings and dropped others, in silence

**Found by** a tester of the operator's tools, who gave `--set min_copies=2` to an existing cluster. The second part was a suspicion from reading the code.

**Cause.** `min_copies` and `copysets` are part of the plan that the managers commit once. Nothing compared a later value with it. `--set`, `--jvm` and the security options replace their whole group, as the manual says, but nothing showed what went.

**Fix.** The status carries the plan's values. A manager that was started with others raises an alarm. `cluster up` compares the options of this very command with them, exits with 2, and forgets the `--set`. It also lists the earlier options that it drops.

Comparing with the remembered options was tried and was wrong: they may hold a value that was never in force, so the cluster could not be started at all, and they may name a `--config` file that has gone. For the same reason a manager does not refuse to start. Changing `min_copies` on a live cluster would be a new feature.

**Tests.** The first two of `ClusterOptionsTest`.
