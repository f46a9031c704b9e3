# One fast clock at a start deleted data early

**Found by** a tester, on real processes. Every post went while a peer was paused.

**Cause.** A node trusted its own clock until it had heard two peers.

**Fix.** It takes the time from any peer that runs, and keeps it.

**Test.** `OneTimeTest`.

**Cost.** See [one time](../one-time.md).
