# A new leader tried every slow node again at once

**Seen** in both [real fleets](../two-fleets.md). Seven nodes that had been set aside came back within 3 s of an election, some only a second after their verdict. Another came back in the midst of a zone's failover.

**Cause.** The verdict is committed, but its back-off was only in the leader's memory, and a node without roles reports no trouble.

**Fix.** A new leader starts the first back-off, 10 s, for each. How often a node has been set aside before is still forgotten.

**Test.** `SaturationTest.aNewLeaderDoesNotTrySuchAMachineAtOnce`.
