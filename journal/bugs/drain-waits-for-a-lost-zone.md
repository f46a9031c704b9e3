# A drain stood still while a zone was out

**Found by** a tester of large fleets, on real processes. A live node kept 218 replicas for the whole of another zone's outage.

**Cause.** Only a whole partition is drained, and each awaited the zone for up to an hour.

**Fix.** A partition with a member that is being drained awaits a missing replica only for `copy_delay`. It is then made whole and drained. The zone's replicas are kept, and take their places again without a copy.

That alone did not end the drain. A partition that kept one former kept them all, the drained node too. It now forgets the others.

Where too few other machines are up for a whole partition, `drain` and `remove-node` say so.

**Cost.** Two copies for each drained replica, and not one.

**Tests.** `ZonesTest.aDrainGoesOnWhileAZoneIsOut` and `aDrainSaysThatTooFewMachinesAreUp`.
