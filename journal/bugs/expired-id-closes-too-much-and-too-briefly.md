# An expired id shut out all clients, and still let its own pipeline pass

**Found by** a tester of the clients. One client whose clock was 6 minutes slow made all 40 writes of a healthy one fail. And a write was stored behind an expired one whose error had not been sent.

**Cause.** The partition closed the key for a second. It could not tell senders apart, and did not know when the error left the gateway.

**Fix.** From feature level 2 the gateway decides. It marks the connection's own later writes on that key as [late](../late-writes.md) until it has sent the error.

**Test.** `WriteOrderTest.anExpiredIdStopsItsOwnPipelineAndNoOtherClient` and `noWritePassesAnExpiredOneWhoseErrorIsUntold`. `callers/one-slow-clock-closes-a-key-for-all` and `callers/write-passes-an-untold-expiry` pass.
