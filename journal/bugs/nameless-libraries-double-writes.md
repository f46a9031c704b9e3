# Libraries that give no name doubled writes

**Found by** a tester of the clients: ioredis 4 and 5.3 at their defaults, and redis-py 4 with retries, stored 25 to 48 second copies in three kills of the gateway.

**Cause.** The gateway knew a library that resends only by `CLIENT SETINFO`.

**Fix, in part.** A nameless connection that opens with `INFO`, as ioredis does, or with `HELLO`, as Lettuce does, needs ids. The prompt of `redis-cli` opens with `COMMAND DOCS`, and needs none.

**Still open.** redis-py 4 sends nothing but the command, byte for byte as `redis-cli INBOX.APPEND alice hi` does. Refusing both would break every script and plain socket that
follows the manual. Remembering recent commands does not help: the gateway that saw the first copy is dead, and two equal commands may be two writes.

**Cost.** `redis-cli -3 COMMAND` and nameless libraries that open in these ways without resending need ids too, or `--allow-writes-without-id`.

**Test.** `RequestIdSyntaxTest`, where `aLibraryThatSaysNothingAndResendsAppliesAWriteOnce` is expected to fail.
