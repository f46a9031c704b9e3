# A jar that the cluster would refuse stopped a healthy node

**Found by** a tester. `cluster up` took the jar, and `cluster restart` stopped a node that could then not return.

**Cause.** Only a node's registration judged its service.

**Fix.** Both commands ask the managers first, and `cluster restart` does so before each node, since the jar may be overwritten.

**Test.** `LineageTest.aJarThatWouldBeRefusedStopsNoNode`.
