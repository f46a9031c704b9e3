# A planned `promote` that ended a forced one dropped the kept messages

**Found by** a tester, by reading. In the emulator, the target of a message was forced open without it. A planned switch then opened the sender with the write that had sent it, and the message never came.

**Cause.** A planned switch sends no settled parcel again, since it takes every target to have all its deliveries. It also counts a promoted partition as caught up.

**Fix.** If it meets any promoted partition, the others send all that they have kept. It does not ask how that one was promoted, since the partition forgets that it owed a notice. `promote` no longer says that no write at all is lost.

**Cost.** The second run of an interrupted planned switch may send a minute's messages again. Their targets drop them.

**Test.** `StandbyClaimsTest.aPlannedSwitchThatEndsAForcedOneSendsTheKeptMessagesAgain`.
