# Jedis applied writes twice

**Found by** a tester of the clients. With Jedis 8's `MultiDbClient` at its defaults and the nodes paused for 3 s, each of 8 threads made one call and stored two messages.

**Cause.** The gateway took writes without an id from any client named Jedis, since the plain one sends a command once. Its clients for several endpoints resend after a time-out, under the same name.

**Fix.** Jedis needs ids, like the other libraries that may resend.

**The twin.** By the code of node-redis 6.4, its plain and multi-database clients do not resend. Its Sentinel client does, but needs Redis Sentinels that name the gateway as a master, so node-redis stayed trusted [at first](node-redis-doubles-writes.md).

**Cost.** Programs that write through plain Jedis without ids need `--allow-writes-without-id`, or ids.

**Test.** `RequestIdSyntaxTest.aLibraryOfWhichOneClientResendsNeedsIds`.

**Later.** [One rule](../gateway-settles.md) has replaced this fix, and ended what it left open.
