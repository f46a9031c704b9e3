# One waiting byte kept a whole frame

**Found by** a tester, on real processes.

**How it showed.** 64 stalled connections ended a node.

**Cause.** The budget counted unread bytes, not the buffer.

**Fix.** `UnfinishedFrame` trims the buffer and counts its capacity, for the whole process. Cost: a small copy, and a stalled client is closed.

**Tests.** `HeldInputTest`. The script is `one-waiting-byte-pins-a-whole-frame` in `checks/bugs`.
