# `sim` blamed the cluster for a message that an erasure had removed

**Found by** reading, when erasure was built.

**How it showed.** A sound service failed the check of messages if one was put off at a key, and that key was then erased.

**Cause.** The ledger knew only messages that were sent and that ran.

**Fix.** It follows the put-off messages' rows. One that an erasure deletes is booked when its turn would have come, so those around it must still run once and in order.

**Cost.** None outside the emulator.

**Test.** `AddedServiceTest.aMessageThatWasPutOffAndErasedIsNotMissed`.
