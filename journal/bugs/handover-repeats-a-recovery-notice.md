# A group was told twice of one recovery

**Found by** `ConsumersAfterARecoveryTest.aGroupIsToldOnceOfEachEmptiedPartitionAndGoesOnThere`. No release had it.

**Cause.** That a consumer has heard was stored with the group's position, 0.2 s later. A recovered partition gets its members at once and is then handed over, here 75 ms after the notice.

**Fix.** It is stored as soon as it is heard. A failover within that one commit still repeats the notice, as it does events.
