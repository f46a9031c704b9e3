# Stuck partitions used up the room of healthy ones

**Found by** a tester, on real processes.

**How it showed.** With no managers and one node dead, healthy partitions refused 62 of 100 calls, long after the load had ended.

**Cause.** A write that cannot commit keeps its room, and could take the reserve too.

**Fix.** A third part of the room opens only while some partition that holds room cannot commit, and only to those that can. To deny stuck partitions the reserve is not enough, since they fill it before the failure is known.

**Tests.** `AdmissionTest`.

**Cost.** Up to half as much again is held beside stuck partitions. A second failure, under a load that fills that part too, can still use it up.
