# One frame ended a server

**Found by** a tester, on real processes.

**How it showed.** A client's frame of 8 MiB filled the heap.

**Cause.** Servers decoded any message of a family, with lists of any length.

**Fix.** `Family.serving` decodes only requests with short lists. A heading's shape has at most 256 KiB, which has no test yet.

**Tests.** `ServingTest`. The script is `one-frame-ends-a-server` in `checks/bugs`.
