# A manager warned of the one that had just created its cluster

**Found by** reading the logs of drills: "ignoring the manager at ..., which is not the cluster of [...]", naming one of those listed.

**Cause.** A blank manager joins only a cluster that a listed manager has named in answer to a probe. The founder's first call can come before the next probe. Only a manager that had just started kept quiet about that.

**Fix.** It does not warn of a listed manager there. It joins as before.

**Test.** `ReadinessTest.managersThatHaveLongAwaitedTheFounderDoNotWarnOfIt`, in `raft`.
