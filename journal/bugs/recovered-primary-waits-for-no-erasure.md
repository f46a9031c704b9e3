# A recovered primary waited for a manifest that erased nothing

**Found by** `OpenScenariosTest.aSlowStandInServesInTimeLongAfterARecovery`, in one seed of 100, once stand-ins had to wait for their copies.

**Showed as** writes that waited 15.9 s, of which the takeover took 4.7 s on a disk with syncs of 0.8 s.

**Cause.** Before a log goes on into a recovered history, earlier erasures must be durable. The disk store waited for any change to its manifest, even a flush.

**Fix.** It waits only while some erasure is unsaved.

**Wrong guesses.** The wait for the copy and the handover that followed cost nothing here.

**Test.** The same, unchanged.
