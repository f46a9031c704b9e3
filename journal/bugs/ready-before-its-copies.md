# An emptied node was ready before it had its copies

**Found by** a script that replaces nodes as Kubernetes would, by the manual's recipe.

**How it showed.** 78 of 225 partitions were lost. Every probe was green, and the last holder exited with 0.

**Cause.** Readiness asked whether the node served what it led. An empty node leads nothing. Likewise an emptied manager was ready on hearing a leader, before it had the log.

**Fix.** See [When a process is ready](../readiness.md).

**Tests.** `ReadinessTest`, in `simulation` and in `raft`.
