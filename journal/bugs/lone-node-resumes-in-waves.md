# On the last node, partitions resumed a few at a time

**Found by** a tester, on real processes.

**Showed as** 308 of 450 partitions without a write for 15 s, and the last for 49 s, when writes returned 100 KB.

**Cause.** A partition goes on alone once a write has waited 8 s. The first partitions' writes held all the room, so the others' were refused, and did not count as waiting.

**Fix.** A refused write starts that wait too. At first it did so only once the managers had offered to go on alone, 5 s after the failure, and the last partitions still took 15.2 s. It now counts as soon as the partition lacks a second machine and cannot commit, and so does a due timer.

**Tests.** `GoingAloneTest.aWriteThatFindsNoRoomCountsAsWaiting`. On real processes, `checks/bugs/stalls/lone-node-resumes-a-few-partitions-at-a-time`.
