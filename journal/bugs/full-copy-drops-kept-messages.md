# A standby's full copy dropped the messages that it had kept

**Found by** following a tester's lead on `promote --force` soon after the source's `recover`. In the emulator, 100 of 100 messages never arrived.

**Cause.** After a `recover`, or a long cut, the standby's partition takes a full copy. That erased the parcels which it kept for targets that were further behind. `promote` would have warned that messages may be lost, but the loss was needless.

**Fix.** Kept parcels outlast the copy, and unsettled ones join them. The copy may bring some of them again, so a promotion takes each once. That waits for feature level 2, since e2c9c0e7 would count them twice. `standby --accept-loss` still drops them, with the writes that sent them.

**What is left.** A message that was both sent and settled in the gap is in no copy, and the source no longer has it. `promote` warns of that as before.

**Tests.** `StandbyClaimsTest.aSendersFullCopyCostsNoMessageThatTheStandbyHad`, seen to fail without the fix, and `InheritedParcelsTest`.
