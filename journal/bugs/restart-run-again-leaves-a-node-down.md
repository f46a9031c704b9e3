# `cluster restart`, run again at once, left a node down

**Found by** a tester, on real processes. The first run was interrupted while a node handed over. The second waited for a whole cluster without starting that node, or stopped a second one beside it.

**Cause.** It took a process that still ran for one that would go on running. `cluster up` after an interrupted `cluster down` did the same.

**Fix.** A command leaves an empty file, such as `node-0.stopping`, before it signals. Whatever starts processes first finishes those stops.

**Not chosen.** Asking the managers who is leaving: they may not have heard yet, or be down.

**Test.** `checks/bugs/commands/restart-run-again-leaves-a-node-down`.

**Cost.** None.
