# A client kept choosing a relay that could not pass its calls on

**Found by** a tester of the tunnels through managers (`history/calls-keep-choosing-a-node-that-cannot-pass-them-on`). Release 0.7 has it too.

**How it showed.** Beyond a cut, 9 to 100 of a client's 100 writes timed out after 30 s, although a former member in its reach had a tunnel to their primary.

**Causes.** Each refused call moved the choice of a relay on by one. Calls are sent and refused four at a time, so among two or four nodes the choice came back to the same one.

Mending that left the script failing. A client also passes over a node of which a peer has complained, until it hears from that node. Each former has been complained of, and nothing made the client ask it.

**Fix.** The choice moves on once for each pause, which already covers the calls that were sent together. A client that looks for a former pings those that it suspects.

**Tests.** `ClientTest.theNextRelayIsTriedHoweverManyCallsOneRefusesAtOnce` and `aFormerMemberRelaysAlthoughThePrimaryOnceComplainedOfIt`.

**Still open.** The script passed after the fix, but on a later build with busy cores it failed in three runs of four, with waits of 24.5 s or time-outs. So there is a third cause, which is not traced.
