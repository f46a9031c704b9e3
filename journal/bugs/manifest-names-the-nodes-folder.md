# No node started if its jar's manifest named the folder with the data

**Found by** a tester of services, with `Class-Path: .` in a `Store` service's jar. Each start copied all the nodes' data into `versions/`, and failed. It was a regression from [running every service from a copy](jar-overwritten-under-a-node.md).

**Cause.** The check that the node's directory is not inside the class path looked only at the entries as typed. A manifest entry that is no strict URI stopped the node too, also in 6434e623.

**Fix.** The check covers what manifests name, so a `Store` service runs in place and a heap service is refused with the reason. Entries are read as Java's own loader reads them.

**Test.** `KeptVersionsTest`.
