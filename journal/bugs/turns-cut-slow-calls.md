# A client at its limit of connections cut slow calls again and again

**Found by** reading the fix that makes nodes take turns, and shown against scripted nodes in the emulator.

**How it showed.** With one connection for three nodes, calls that a node answered after 4 s or 7 s ended as `UNKNOWN` after 30 s.

**Cause.** A connection whose turn was over had 6 s to finish its calls. After 3 s, the client took back the calls to send them again, which made the connection look idle.

**Fix.** Calls on such a connection are not taken back. A node whose last turn was cut short gets 12 s at the next.

**Still so.** A call that takes over 12 s is cut at each turn. A longer wait would keep the other nodes' calls beyond 15 s whenever one partition is stuck.

**Cost.** At the limit, a stuck partition holds a connection's place for 6 s and 12 s, where it was 3 s.

**Test.** `ClientTest.aSlowCallIsAnsweredThoughItsConnectionMustTakeTurns`.
