# Libraries that give no name doubled writes

**Found by** a tester of the clients: ioredis 4 and 5.3 at their defaults, and redis-py 4 with retries, stored 25 to 48 second copies in three kills of the gateway.

**Cause.** The gateway knew a library that resends only by `CLIENT SETINFO`.

**Fix, in part.** A nameless connection that opens with `INFO`, as ioredis does, or with `HELLO`, as Lettuce does, needs ids. The prompt of `redis-cli` opens with `COMMAND DOCS`, and needs none.

**Still open: no gateway can take such writes and apply each once.** redis-py 4 sends nothing but the command, as `redis-cli INBOX.APPEND alice hi` does. Take two runs.
In both, a connection brings a write, the gateway commits it, hands the reply to its kernel, and loses power. A new connection from the same host then brings the same bytes to another gateway.

- In the first run the reply was lost, and the library has sent the write again. It must not run.
- In the second the reply arrived, and a script is making its next, equal write. It must run.

They differ only in a packet whose fate no surviving process has seen. So remembering commands, even in the cluster, gets one of them wrong.

The only way out is to refuse every write without an id from a client that gives no name. We did not take it: it would fail the first example in the manual, and every script, plain socket and
redis-py 4 at its defaults, none of which resends, to protect a program that has turned retries on without ids. The promises already name such writes as an exception.

A second reading looked for a partial remedy. A gateway that survives knows when a client left before its reply, and could answer the next equal write from that host with `UNKNOWN`.
That misses a killed gateway, which is the case that was found, and a second gateway. It would also fail other programs' writes from that host. It was not built.

**Cost.** `redis-cli -3 COMMAND` and nameless libraries that open in these ways without resending need ids too, or `--allow-writes-without-id`.

**Test.** `RequestIdSyntaxTest`, where `aLibraryThatSaysNothingAndResendsAppliesAWriteOnce` is expected to fail.

**Later.** [One rule](../gateway-settles.md) has replaced this fix, and ended what it left open.
