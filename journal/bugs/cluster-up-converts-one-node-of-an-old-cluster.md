# A refused `cluster up` had already converted a node

**Found by** a tester of upgrades, on real processes (`checks/bugs/upgrades/cluster-up-converts-one-node-of-an-old-cluster`).

**How it showed.** This build's `cluster up` on a running cluster of 31de97cf, with one node down, exited with 1. It had converted that node's log and rewritten `cluster.json`, and 31de97cf could read neither.

**Cause.** Only `cluster restart` asked the managers first, and only if most of them ran.

**Fix.** `LocalCluster.start`, through which every start goes, first greets each process of the directory that runs. If one is of a release from before feature levels, nothing is started or written.

**What failed.** At first any refusal counted. That broke the check of a rolling upgrade, and by reading also a node that waits for its managers refuses.

**Test.** The script, which needs a build of 31de97cf.
