# A client kept choosing a relay that could not pass its calls on

**Found by** a tester of the tunnels through managers (`history/calls-keep-choosing-a-node-that-cannot-pass-them-on`). Release 0.7 has it too.

**How it showed.** Beyond a cut, a quarter of a client's writes timed out after 30 s, although a former member in its reach had a tunnel to their primary.

**Cause.** Each refused call moved the choice of a relay on by one. Calls are sent and refused four at a time, so among two or four nodes the choice came back to the same one.

**Fix.** It moves on once for each pause, which already covers the calls that were sent together.

**Test.** `ClientTest.theNextRelayIsTriedHoweverManyCallsOneRefusesAtOnce`.
