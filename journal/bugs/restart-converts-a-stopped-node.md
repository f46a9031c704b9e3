# `cluster restart` converted one node of an earlier release's cluster

**Found by** a tester of the operator's tools. The cluster ran 6434e623 with one node down. The new build's `cluster restart` started that node, the managers refused it, and the earlier build could no longer open its log.

**Cause.** The command first asked the managers only if every process ran, since an interrupted restart may have left a manager stopped.

**Fix.** It asks whenever something runs here and the stopped managers are a minority.

**Not covered.** If most managers are stopped, nobody can be asked, and they are started with the new build.

**Test.** `RefusedRestartTest`.
