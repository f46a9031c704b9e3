# A switch hid a recovery from a consumer group

**Found by** a review of the code.

**How it showed.** In the emulator, `recover` emptied four of eight partitions while no consumer ran. A standby then took over, and its consumers were told of none.

**Cause.** A primary knew of an untold recovery only from its own configuration, which does not move with the data.

**Fix.** The primary stores in the group's row that a recovery is untold. So does a consumer that puts a lacking row back, since only a recovery removes one. A backup that was taken during a creation can lack one too, and its consumers are then told without need.

**What remains.** If the partition of the group's name was emptied, and the group is created again only after the switch, that looks like a creation that was interrupted. Its consumers get all events that the cluster has, or those from then on with `$`, and hear of the recovery only as `NOGROUP`. So do those of a group whose partitions were all emptied. `aGroupIsToldThoughAllPartitionsWereEmptied` and `aGroupIsToldThoughItIsCreatedAgainOnlyAfterASwitch` show that, and are expected to fail.

**Test.** `ConsumersAfterARecoveryTest.aRecoveryOfWhichNobodyHasHeardOutlastsASwitch`.
