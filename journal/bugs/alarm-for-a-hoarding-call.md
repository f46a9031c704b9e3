# A call that fills the heap also raises the alarm for a growing service

**Found by** `HeapServiceTest.badCallsFailAloneAndAnUpgradeChangesNoBalance`, now and then. The alarm came 5 ms before the call was dropped.

**Cause.** The watchdog samples the heap at each tick. If one call had passed three quarters of it by the tick that blamed it, the same sample counted as growth over many calls.

**Fix.** No sample counts while a call that is to be dropped for it explains it.

**Test.** `SlowCallTest.whatOneCallHoardsRaisesNoAlarmForAGrowingService` sets the share itself, so that one sample does both. It guards the planted bug `hoarding-call-raises-the-alarm`.
