# `cluster remove` reached another cluster

**Found by** a tester of the operator's commands, on real processes (`checks/bugs/operator/cluster-remove-reaches-another-cluster`).

**How it showed.** Cluster A was down and B had its ports. `cluster remove` and `cluster replace-manager` for A's directory took a node and a manager out of B.

**Cause.** `LocalCluster` dialled the managers without the id that `cluster.json` holds.

**Fix.** Every `cluster` command greets with that id.

**Test.** `ForeignClusterTest`.
