# A returning zone was copied anew

**Found by** a tester of large fleets, on real processes (`checks/bugs/fleet/returning-zone-is-copied-anew`).

**How it showed.** One zone was out for 10 s, and meanwhile the other two were cut apart. It returned with its disks and kept none of its 600 replicas.

**Cause.** Stand-ins had made each partition whole within two zones, and a whole partition forgets its formers.

**Fix.** A whole partition whose members share a zone awaits an intact former in a zone that it lacks, for the usual time, and then swaps it for one of those members (`Repairs`).

**Not done.** A later run on busy cores, in which the leader changed, still kept only 249. `status` still does not count partitions whose replicas share a zone.

**Test.** `ZonesTest.aLostZoneKeepsItsReplicasThoughStandInsHaveMadeThePartitionsWhole`.
