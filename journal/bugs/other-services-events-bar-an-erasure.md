# Another service's events barred an erasure

**Found by** a tester of the work after release 0.7. Beside 140 MB of another service's events of the same key, each `eraseKey()` was dropped with "read over 62 MiB of rows" (`callers/other-services-events-bar-an-erasure`).

**Cause.** The erasure reads all of the key's events to find its own, and they counted towards the call's limit. That limit bounds what a call may keep on the heap, and this scan keeps only the names of its own events.

**Fix.** What the scan does not keep no longer counts.

**Still limited.** The scan must end within `call_time`, and each emptied event is a change. An operator's `erase` has neither limit. A mark that readers obey, with the rows emptied later in slices, would lift both, but every reader of events would have to learn it. That was not built.

**Cost.** One subtraction for each row that a call reads.

**Test.** `ErasureAmongEventsTest`.
