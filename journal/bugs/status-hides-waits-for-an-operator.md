# `status` hid three waits for an operator

**Found by** a tester, on real processes (`checks/bugs/operator/status-hides-what-damaged-logs-show`). Beside two damaged logs and an old image, a partition waits for good, and `status` said "no node has taken over yet", as in any failover.

For its twins, 2,000 seeds asked `status` about every partition at their end. Two showed a partition that waited for good and was not even counted as unavailable:

- After a blackout, a witness is cut from the other nodes but not from the managers. Primaries are appointed and give up in turn.
- A learner dies just as it is proposed, and the managers reboot. They may not answer the proposal without hearing it, and writes wait for that answer.

**Cause.** `status` went by the committed records alone. All three waits show only in what primaries tell the leader.

**Fix.** It also asks which takeovers have been given up three times and why, and which proposals are held. A new leader needs some seconds to learn that again. `recover` now takes those partitions too. A disk whose damage has cost it its id is no longer only called "empty or other".

**Not twins.** An idle partition that will go on alone at its next write is shown as not serving, but needs nobody. A primary that the managers do not hear already had a warning.

**Tests.** `DamagedWitnessTest` and `NamedWaitsTest` failed before. Every run of the emulator now ends with `StatusAudit`.
