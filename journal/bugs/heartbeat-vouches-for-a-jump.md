# A heartbeat vouched for a jump of its clock

**Found by** a tester of the fixes to the cluster's time, on real processes. All clocks stepped two days ahead under light writes, and every post was deleted a day early.

**Cause.** A heartbeat carried a fresh reading beside the last tick's correction. One that rode on a write before the next tick showed the jumped time as agreed.

**Fix.** The reading that is sent is itself checked for a jump first.

**Test.** `OneTimeTest`.

**Cost.** Two more readings of the monotonic clock for each heartbeat.
