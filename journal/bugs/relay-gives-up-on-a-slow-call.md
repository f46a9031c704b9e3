# Through a backup, a slow read was never answered

**Found by** a tester of the core, with a client that was cut from one node.

**How it showed.** A read of 2 s failed after the client's full 30 s, and each repeat ran again on the primary.

**Cause.** The relay ended its connection after 1.5 s without a response, though a call may run for 5 s.

**Fix.** It pings a primary that has been quiet for 0.5 s, and gives up only if that goes unanswered too.

**Test.** `RelayTest`.
