# A dry run of `recover` overlooks a node that was just let go

**Found by** exploration: seeds 9700003112 and 9700006339 on 57424061. A dry run offered an empty start, although a running node held 139 entries.

**Cause.** Only the nodes that the partition named were asked. One that has been let go is named again once it asks for leave to delete its copy. In one seed that came in the midst of the inspection, and in the other a new leader had not heard the question yet. An earlier fix waited 3 s after a node's return, which was a guess and covered neither.

**Fix.** Every node that is up says which partitions it holds (`Stock`), and is then asked about those. Below feature level 2 it is asked about all. The wait is gone.

**Test.** `OpenFindsTest.aDryRunSeesALearnerThatWasJustLetGo`, which was marked as failing.

**Cost.** Any node that is up and does not answer now holds `recover` up, until it is stopped.
