# node-redis applied writes twice

**Found by** a tester of the clients. Shown again on real processes with the Sentinel client of node-redis 6.4 at its defaults, a stand-in for the Sentinel, and a proxy that lost one reply: one call stored two messages.

**Cause.** The gateway took writes without an id from any client named node-redis. The Sentinel client resends under that name, and the manual only warned of it.

**Fix.** node-redis needs ids, [as Jedis does](jedis-doubles-writes.md). The same script then gets the error that says so, and stores nothing.

**Not reproduced.** The plain client, its pipelines and its pool (4.7, 5.12 and 6.4) sent a command once, whether the connection was closed, reset or silent for 40 s.

**Cost.** Programs that write through plain node-redis without ids need `--allow-writes-without-id`, or ids.

**Test.** `RequestIdSyntaxTest.aLibraryOfWhichOneClientResendsNeedsIds`.

**Later.** [One rule](../gateway-settles.md) has replaced this fix, and ended what it left open.
