# Lettuce and node-redis reordered a key's writes in silence

**Found by** a tester of the clients. After a plain restart of a gateway, a key held `3647 3648 3649 3614 3650`, and every call had succeeded. A reset, and node-redis's own time-out, did the same.

**Cause.** The gateway relied on libraries to resend in order, ahead of newer commands. These do not.

**Fix.** Such a write gets `REFUSED LATE`, and `AFTER` gives exact order. [Late writes](../late-writes.md) has the attempts that failed, what remains and the cost.

**Test.** `WriteOrderTest`, `IdRanksTest`, and the shuffling library of `GatewayUnderFaultsTest`. In `checks/bugs/callers`: `lettuce-reorders-at-sigterm`, `lettuce-reorders-after-a-reset`, `node-redis-reorders-at-sigterm` and `node-redis-time-out-reorders`.
