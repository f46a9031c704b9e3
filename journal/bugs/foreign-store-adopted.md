# A node served another cluster's rows

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A machine's directory was emptied with `rm`, which left the folder `store`, and it joined a new cluster. It answered 10 of 36 keys with the old cluster's data, with no alarm.

**Cause.** A state is matched to a log by index and term alone, and young clusters have the same small terms.

**Fix.** Each position in a disk store, and the head of each file of checkpoints, names the cluster and the node that wrote it. A node that finds another's stops with
both names, since that may be the other's last copy. A directory that has lost its log takes the cluster of its states, and so is refused by any other.
Another node's store of the same cluster is refused too: it may hold a history that `recover` gave up, and the log would be reset to fit it.

The first fix only refused a store with neither a log nor the marking file beside it. That stays, for stores of earlier releases.

**Not taken.** Naming the log's salt or the disk's id: both change when the log is lost, and the intact store beside it may be a last copy.

**Not covered.** A state that an earlier release stored names nobody until it is stored again.

**Cost.** 12 bytes with each stored position. The disk store is at format 3.

**Tests.** In `NodeStatesTest`: `aDiskStoreThatWasSwappedForAnotherClustersIsNotUsed`, `anotherNodesStatesAreRefusedAndNothingIsLost`,
`statesWhoseLogIsGoneKeepTheDirectoryInTheirCluster` and `aDiskStoreThatIsLeftInAnEmptiedDirectoryIsRefusedAtEveryStart`.
