# A retry opened a failed key for writes that were behind other failures

**Found by** a tester of the clients. ioredis streamed writes with ids through an outage of 31 s, and sent each failed one again. Write 3780 took effect before write 336, on one connection.

**Cause.** The gateway remembered only a key's first failure. Its retry opened the key, though the client had not yet read the refusals behind it.

**Fix.** It remembers the ids of all that failed or were refused on the key, and takes only those, in order, once no earlier command on the key is open.
Anything else keeps the key closed until the connection is replaced: a command without an id, another command among the retries, a retry that fails, or more than 8,192 ids.

The same tester found that `UNKNOWN` for a command of a version that the gateway has not heard of closed no key. Its key cannot be read, so it now closes all.

**Not chosen.** Recognising a command without an id by its bytes. An equal command may be a new write.

**Cost.** A client that pipelines commands without ids behind a failed write now waits for a new connection, about 2 s.

**Tests.** `FailedCommandTest.aRetryDoesNotOpenTheKeyForWhatIsBehindOtherFailures` and the two after it; `NewVersionTest.nothingTakesEffectBehindACommandThatMayBeNewAndMayHaveRun`.

**Later.** [One rule](../gateway-settles.md) has replaced this fix, and ended what it left open.
