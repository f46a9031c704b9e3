# No node was relieved while a zone was out

**Seen** on [48 real nodes](../two-fleets-again.md). A zone's failover took about a second, but writes then waited 2.5 to 6 s for the whole outage. One weak node lost primaries only 6 s after the zone was back.

**Causes.** A relief moved only whole partitions, and without a zone none is whole. Also, a failover chooses the member that leads least, which is just the one that has been relieved.

**Fix.** A relief moves any partition whose members are up and that has no change under way. A failover passes over a doubted node that leads at most half its share, if another member can lead.

**Tests.** `SlowMachineTest.itIsAlsoRelievedWhileAZoneIsOut`, where the node kept 28 primaries, and `aFailoverDoesNotUndoItsRelief`, where it got 14. Now it has none in either.
