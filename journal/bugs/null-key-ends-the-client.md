# A null key ended the client

**Found by** a tester, on real processes.

**How it showed.** All later calls failed.

**Cause.** A task on the loop failed its future for one type of exception only.

**Fix.** Any runtime exception fails only that future.

**Tests.** `CallersTest`. The script is `null-key-ends-the-client` in `checks/bugs`.
