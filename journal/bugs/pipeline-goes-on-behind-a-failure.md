# A pipeline went on behind a failed write on its key

**Found by** a tester of the gateway. Of 60 pipelined appends during an outage, 1 to 32 were refused and 33 to 60 applied.

**Cause.** A failure reached only the commands that the gateway had started. The rest of the pipeline was unread: in the gateway, in the kernels, or not yet written.

**Fix.** `FailedKeys`. A failed key stays closed on that connection.

| When to open it again | |
|---|---|
| Once the gateway has caught up, or after a pause | Not built. A loader that writes slowly and reads at the end looks the same. |
| Never | A library with one shared connection would lose the key for good. |
| Close the connection at once | A library that resends would carry the rest of the pipeline to its next connection. |
| **When the failed write comes again under its id; otherwise close the connection once it has no backlog** | Built. |

**Cost.** After a failure such a connection refuses that key for about 2 s, and then has to connect again.

**Wrong guess.** That a connection which has never pipelined is waiting for its reply. With ioredis, the first of 50,000 commands had an expired id and failed before the second arrived, and later ones applied.
Now such a connection must also have sent nothing for 2 s. A pipeline with a longer pause after its very first failure cannot be told from a client that has read the error.

**Test.** `FailedCommandTest`.

**Later.** [One rule](../gateway-settles.md) has replaced this fix, and ended what it left open.
