# A returning zone was copied anew

**Found by** a tester of large fleets, on real processes (`checks/bugs/fleet/returning-zone-is-copied-anew`).

**How it showed.** One zone was out for 10 s, and meanwhile the other two were cut apart. It returned with its disks and kept none of its 600 replicas.

**Cause.** Stand-ins had made each partition whole within two zones, and a whole partition forgets its formers.

**Fix.** A whole partition whose members share a zone awaits an intact former in a zone that it lacks, for the usual time, and then swaps it for one of those members (`Repairs`).

**A second cause.** A later run, in which the leader changed, still kept only 249. The wait counted from the last change of the former's node, which a new leader has never seen. So it took the wait to be over, and forgot each former that was not ready at its first review. The wait now counts from the election at the earliest.

**Test.** `ZonesTest.aLostZoneKeepsItsReplicasThoughStandInsHaveMadeThePartitionsWhole` and `aNewLeaderAwaitsAReturningZoneToo`, in four of whose seven timings about 100 replicas were copied anew.
