# A pipeline went on behind a failed write on its key

**Found by** a tester of the gateway. Of 60 pipelined appends during an outage, 1 to 32 were refused and 33 to 60 applied.

**Cause.** A failure reached only the commands that the gateway had started. The rest of the pipeline was unread: in the gateway, in the kernels, or not yet written.

**Fix.** `FailedKeys`. On a connection that pipelines, a failed key stays closed.

| When to open it again | |
|---|---|
| Once the gateway has caught up, or after a pause | Not built. A loader that writes slowly and reads at the end looks the same. |
| Never | A library with one shared connection would lose the key for good. |
| Close the connection at once | A library that resends would carry the rest of the pipeline to its next connection. |
| **When the failed write comes again under its id; otherwise close the connection once it has no backlog** | Built. |

**Cost.** After a failure such a connection refuses that key for about 2 s, and then has to connect again.

**What cannot be told.** If a connection has never pipelined, and its next command arrives after the error was sent, it is taken to have read the error.

**Test.** `FailedCommandTest`.
