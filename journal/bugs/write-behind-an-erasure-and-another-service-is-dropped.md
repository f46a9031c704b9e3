# Another service's write broke the order behind an erasure

**Found by** a tester of the new fences, before their release. A pipeline had an erasure, a write of another service, and a write of the first, each `AFTER` the one before. The third was dropped (`flows/write-behind-an-erasure-and-another-service-is-dropped`).

**Cause.** A write was noted as the erasure's last follower only at the fences that would have barred it.

**Fix.** It is noted at all of its key's fences that it follows. A write that is dropped for a limit changes no row, so it still ends the run of followers, and the manual now says so.

**Cost.** One more look-up for each service, only for writes that are dated before the partition's latest fence.

**Test.** `ErasureAmongEventsTest.anotherServicesWriteCanStandBetweenAnErasureAndItsFollower`.
