# Unfinished handshakes ended servers

**Found by** a tester, on real processes.

**How it showed.** 9,000 callers without a certificate ended a node and a manager.

**Cause.** Bytes inside the TLS handler were in no budget.

**Fix.** `TlsMemory` counts them for every listener, and closes the longest silent. Cost: a small heap admits fewer handshakes at once.

**Tests.** `HeldInputTest`. The script is `unfinished-handshakes-end-servers` in `checks/bugs`.
