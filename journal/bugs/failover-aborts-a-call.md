# A failover stopped a sound call halfway through its static state

**Found by** a tester of services, on real processes.

**Showed as** wrong prices in 35 of 100 reads after a pause of 3 s, from a table that is filled at its first use. A Guava cache kept an entry "loading" for good.

**Cause.** The watchdog ended the code of any slow call whose term was over. Instances are replaced after that, and static fields are not.

**Fix.** Such a call only loses its store. It runs on under its limits, and counts towards the crowd of slow calls. A cancelled conversion ends at its next entry. An upgrade that gives way for lack of heap is still stopped.

**Twin.** A revoked call could still send messages, and was charged room that nobody gave back. `send` now refuses it as the rows do.

**When the call itself breaks a limit,** its classes are [now replaced](../stopped-calls.md). That was first weighed and not built, for three reasons. Calls that wait at the lock would see the old table all the same, and classes with threads cannot be replaced. A service whose initialiser takes 4 s, before a call of 2 s, would never get past its first call.

**Tests.** `WatchdogTest.aCallThatOutlastsItsPrimaryIsStoppedOnlyAtALimit`, and in `checks/bugs/upgrades` `pause-leaves-a-static-table-half-filled` and `pause-jams-a-static-guava-cache`.

**Cost.** A former primary may spend a call's whole time on work that nobody wants.
