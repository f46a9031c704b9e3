# `status` hid replicas that share a zone

**Found by** a tester of large fleets, on real processes. After a zone's outage and a cut, `status` said "0 under-replicated" and gave no warning, though whole partitions sat in one or two zones.

**Cause.** The warnings looked only at where the machines are.

**Fix.** `status` also counts the partitions that span fewer zones or racks than the cluster has, from the index that balancing uses. A zone that is down counts as one of the cluster's, and one that is drained does not. A move that is under way counts as made.

**Tests.** `ZonesTest.statusCountsThePartitionsWhoseReplicasShareAZone` and `statusCountsThePartitionsWhoseReplicasShareARack`.
