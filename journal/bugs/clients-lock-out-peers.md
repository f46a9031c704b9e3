# Clients at the connection limit locked out peers

**Found by** a tester of limits.

**How it showed.** With more clients than places, a restarted node could get no copies, and the partitions stayed under-replicated.

**Cause.** The limit was applied when a connection was accepted, before it had said what it was.

**Fix.** It applies once a connection has declared itself a client's. Those that have not greeted have a limit of their own, at which the
oldest is closed, so that idle sockets cannot keep a peer out either.

**Test.** `NetworkTest.clientsBeyondTheLimitAreClosedButPeersAreNot`.
