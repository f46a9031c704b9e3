# A half-close under TLS ran writes, answered none, and ended in order

**Found by** a tester, on real processes. Of 1,000 writes without ids before a `close_notify`, 32 were stored and none answered. The end was orderly, which says that none ran. A half-close right behind the handshake dropped all commands.

**Causes.** Netty's native engine answers a `close_notify` with its own, and then sends nothing. The failed write of a reply closed the socket in order. And the end of the input made TLS drop the bytes that waited for the handshake's other thread.

**Fix.** A connection that is owed a reply when TLS ends is reset, before the gateway's own farewell leaves. So is one whose write fails. `EndBehindHandshake` holds the end of the input until the handshake's bytes are read.

**A stated limit.** Nothing is lost, since a reset means "unknown" and a repeat under the same id gets the result. After a `close_notify` the client is told by a reset, but gets no replies. That record cannot be held back, as it looks like two bytes of data. The JDK's engine should keep its sending half open. It was not tried, since it would change the speed and memory of every connection.

**Tests.** `CallingTest.aHalfCloseRightBehindTheHandshakeLosesNoCommand` and `writesThatTheEndOfTlsLeavesUnansweredGetNoOrderlyClose`. `callers/half-close-under-tls-loses-replies` demands the replies or a reset, and that repeats then leave every write stored once and in order.
