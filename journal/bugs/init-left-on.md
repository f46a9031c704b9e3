# With `--init` left on, a supervisor could empty every disk

**Found by** reading the rule for a blank manager's readiness against a supervisor that probes only the process that it has replaced.

**How it showed.** With the other managers down, an emptied manager was ready. Three in turn made a new cluster, in which each emptied node was ready too.

**Cause.** Absent peers were taken for peers that had yet to start. And an empty cluster took blank nodes while it refused the old ones.

**Fix.** See [When a process is ready](../readiness.md#managers).

**Tests.** `InitLeftOnTest`, and `ReadinessTest` in `raft`.
