# `cluster restart` converted one node of an earlier release's cluster

**Found by** a tester of the operator's tools. The cluster ran 6434e623 with one node down. The new build's `cluster restart` started that node, the managers refused it, and the earlier build could no longer open its log.

**Cause.** The command first asked the managers only if every process ran, since an interrupted restart may have left a manager stopped.

**Fix.** It asks whenever something runs here, unless a manager is stopped here and those that run here are no majority. The first form counted only this machine's stopped managers, and a second tester showed that it then did not start one of two that were down on different machines. No test of ours covers that.

**Not covered.** Where it does not ask, stopped processes are started with the new build.

**Test.** `RefusedRestartTest`.
