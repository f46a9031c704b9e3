# Large reads waited for another partition's slow call

**Found by** a tester, on real processes.

**Showed as** reads of 100 KB that took seconds, on all of a node's partitions.

**Cause.** A connection keeps room for the results of the large reads that it has started. Those that waited behind the slow call kept all of it.

**Fix.** After three ticks without a result, the started reads keep no room. Their partitions start no more until one ends. If many resume together, their results can briefly exceed the room.

**Tests.** `StalledReadsTest` and `checks/bugs/stalls/large-reads-wait-for-another-partition`.
