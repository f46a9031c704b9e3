# Large results, and large relayed writes, never crossed a slow link

**Found by** a tester of replication, on real processes with links of 20 Mbit/s. A read of 4 MB failed after 30 s and 75 MB. So did a write of 4 MB from a client that was cut from the primary.

**Cause.** The fix for [large writes](a-large-write-taken-for-a-failure.md) missed two of the four ways. A client heard a node only at a whole message, so it gave up on a half-received answer.
A relay gave up on a primary whose pong waited behind large bytes, either way. And the client sent every relayed call again after 3 s.

**Fix.** Nodes send long frames to clients and relays in pieces, each a sign of life. A relay allows for its upload as a client does. A relayed call is not sent again while it is large, or a large answer is arriving, for up to 15 s and 8 s.

**Still so.** The client sees nothing of the first hop of a relayed answer. If that takes over 3 s, it asks again.

**Cost.** An answer of over 128 KB is copied twice more. Clients of 6434e623 get whole frames, and keep the fault.

**Tests.** `SlowLinksTest.aLargeResultCrossesSlowLinksOnce` and `aLargeWriteCrossesSlowLinksOnceThroughARelay`.
