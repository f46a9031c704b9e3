# An archive stood still while the managers were down

**Found by** a tester of the operator's tools. The partitions served meanwhile.

**Cause.** After any refusal or lost connection, a partition asked nothing more until its route had been looked up. Without managers each look-up takes 10 s, four run at once, and each slow answer queued more. The emulator's operator reads routes directly, so no seed could show it.

**Fix.** A partition has one look-up under way at most. If that takes over a second, it tries the members that it knows, in turn.

**Its first form** threw away a route that came after that second, so an archive on a slow link never learned of a new node. A second tester found that. A new route is now kept for the next try (`ArchiveTest.itUsesARouteThatComesLate`).

**Cost.** Without managers, finding the primary again takes a second for each member, or 10 s for one that is silent.

**Test.** `ArchiveTest.itFindsANewPrimaryThoughNoManagerAnswersIt`.
