# A short pause ended a node that ran slow calls

**Found by** a tester, on real processes.

**Showed as** a node that stopped itself after a pause of 1 s, with reads of 4.5 s.

**Cause.** It lost its primaries, which revoked their calls. A call that waits in the JDK notices nothing, and counted as a stray thread after 2 s. Eight strays end a node.

**Fix.** A thread is a stray only once its call is past its time limit too.

**Tests.** `WatchdogTest.callsThatOutlastTheirPrimaryWithinTheirTimeEndNoNode` and `checks/bugs/stalls/short-pause-ends-a-node-with-slow-calls`.
