# A late mount still needs `recover` if a manager is late at the reboot that mends the mounts

**Found by** a tester of the changes to the managers, on real processes of `014d4fa8`. **It is not fixed, and has no test yet.**

Steps (3 managers, 3 nodes, 6 partitions, memory store, each process with its own /dev/shm):
1. SIGTERM the nodes, empty their /dev/shm, move their directories aside, start them on empty ones until all three are "restarted with another disk".
2. SIGTERM the nodes and then the managers, empty every /dev/shm, put the untouched directories back.
3. Start everything but m2. Start m2 once a manager logs "rebuilt from 3 nodes" (the unasked rebuild).

Shows: with every process up and every disk intact, 0 of 6 partitions serve. Status says, wrongly, "a member's copy is gone ... run `understudy recover`". `recover --accept-loss` then brought all back with no loss.
Control (m2 in time): serves unaided.

Cause (by reading): Census.state (Census.java:262) carries over neither the `displaced` notes nor `replacedDisks`, and the remembered configuration with no members outranks those on the disks. Census.leavesAvoidableDoubt (:199) does not stop the unasked rebuild, since isLatest is vacuously true with no members; waiting for m2 would have mended it.
