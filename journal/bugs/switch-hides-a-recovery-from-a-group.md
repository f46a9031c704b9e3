# A switch hid a recovery from a consumer group

**Found by** a review of the code.

**How it showed.** In the emulator, `recover` emptied four of eight partitions while no consumer ran. A standby then took over, and its consumers were told of none.

**Cause.** A primary knew of an untold recovery only from its own configuration, which does not move with the data.

**A first fix** stored in the group's row that a recovery was untold. That left every case in which the recovery had taken the row: a group that was created again only after the switch, or whose partitions were all emptied, looked new and was told nothing.

**Fix.** A partition counts its recoveries in a row of its own, which moves with the data. A group's row says of how many its consumers have heard, and a new row has heard of none. That replaced three further kinds of start, and a round of questions before each creation.

**Cost.** A group that really is new is also told, once, of recoveries and a forced promotion from before it. Asking whether some partition has never been recovered would spare most of those. But workers repeat their creation during an outage, so they would ask just before the primary has counted.

**Test.** `ConsumersAfterARecoveryTest.aRecoveryOfWhichNobodyHasHeardOutlastsASwitch`, `aGroupIsToldThoughAllPartitionsWereEmptied`, `aGroupIsToldThoughItIsCreatedAgainOnlyAfterASwitch` and `orAfterBoth`.
