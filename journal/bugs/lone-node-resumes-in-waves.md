# On the last node, partitions resumed a few at a time

**Found by** a tester, on real processes.

**Showed as** 308 of 450 partitions without a write for 15 s, and the last for 49 s, when writes returned 100 KB.

**Cause.** A partition goes on alone once a write has waited 8 s. The first partitions' writes held all the room, so the others' were refused, and did not count as waiting.

**Fix.** A refused write starts that wait too.

**Tests.** `GoingAloneTest.aWriteThatFindsNoRoomCountsAsWaiting`. `checks/bugs/stalls/lone-node-resumes-a-few-partitions-at-a-time` still failed on busy cores, with 11 partitions at up to 15.2 s.
