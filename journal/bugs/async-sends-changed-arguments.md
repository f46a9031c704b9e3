# An asynchronous call sent changed arguments

**Found by** a tester, on real processes.

**How it showed.** A cleared batch was saved empty.

**Cause.** Arguments were encoded after the function had returned.

**Fix.** They are encoded at the call.

**Tests.** `CallersTest`. The script is `async-sends-changed-arguments` in `checks/bugs`.
