# A connection that was shed ended in order

**Found by** a tester, by reading. A test then showed it.

**Cause.** An orderly end tells a client that its unanswered writes without an id have not run. The gateway also closed so when unread replies took too much memory, and after a fault of its own.

**Fix.** Every abrupt end is a reset.

**Test.** `ShedConnectionTest`.
