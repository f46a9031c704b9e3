# A crowd of clients cut the gateway off from its cluster

**Found by** a tester of the clients. With more idle clients than `ulimit -n`, each link to a node that closed gave its descriptor to a waiting client. After a rolling restart the gateway had no link left, and refused every write.

**Cause.** The gateway has a listener of its own, which counted connections and not descriptors. So did the server of metrics and the dashboard.

**Fix.** Both use the reserve that nodes and managers keep, which is now `Descriptors`.

**Cost.** A gateway takes clients only up to half of a limit of 16,384 or less, and otherwise up to 8,192 below the limit.

**Tests.** `HostTroubleTest.aCrowdAtTheGatewayLeavesDescriptorsForDialling` and `aCrowdAtTheMetricsPortLeavesDescriptorsForFiles`.
