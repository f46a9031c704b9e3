# The gateway reordered some writes, and refused others in error

**Found by** testers, with real libraries. A write passed one that an ioredis `pipeline()` had given up, or that came again on another connection. Threads that shared a connection got `REFUSED LATE`.

**Cause.** Order was inferred from the dates of ids.

**Fix.** [A write states its order](../stated-order.md), or gets an error.

**Tests.** `WriteOrderTest`, `RequestIdSyntaxTest` and `GatewayRestartTest`, whose three marked tests became tests of the rule. The scripts of real libraries in `callers` now send `AFTER`.
