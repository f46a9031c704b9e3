# Small writes that return an enum were slowed with another method's large ones

**Found by** a tester of services: 16 writes a second where the control made 287.

**Cause.** Two fixes met. The limit on large results took a command's first four bytes for its method, and a Java client's command now begins with the constants that it knows.

**Fix.** It asks `Glance.methodOf`, as the meters do.

**Test.** `LargeResultsTest.aSmallWriteThatReturnsAnEnumIsNotTakenForALargeOne`. It passed at first, since the rig did not send commands as the Java client does. Now it does.
