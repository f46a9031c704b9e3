# Old clients kept a heap partition rebuilding

**Found by** a tester of the clients, on real processes. It came from [dropping a write whose result its caller cannot read](new-constant-breaks-old-clients.md).

**How it showed.** After a new enum constant, 200 threads of an old client made other clients' writes wait over 30 s.

**Cause.** A heap write is undone by loading the checkpoint, and every such call needed that.

**Fix.** After one is skipped, writes with the same method and the same stated results are dropped without running, for 10 s of logged time (`OutdatedCallers`). Every replica derives that from the log, and saves it with the state.

| Option | Verdict |
|---|---|
| Keep the write, and answer `UNKNOWN` | The caller loses the result of a write that took effect, which was the first bug. |
| Always refuse a caller that lacks a constant | It fails old clients that never meet it. |
| Let the primary decide | The crowd's writes are in the log before the first of them fails. |

**Cost.** In those 10 s, that partition also drops old clients' writes whose result they could have read. The saved state has a new format meanwhile.

**Test.** `OldCallersTest`.
