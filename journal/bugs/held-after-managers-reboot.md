# One dead node stops its partitions after two managers reboot

**Found by** a tester of the changes to the managers, on real processes of `014d4fa8`. **It is not fixed, and has no test yet.**

Steps (3 managers, 4 nodes, 3 replicas, 12 partitions, each process with its own /dev/shm, 40 calls/s):
1. kill -9 the two managers that do not lead, and n0. Empty those two managers' /dev/shm (power loss).
2. After 6 s start the two managers. Leave n0 down for 28 s more.

Shows: all three managers are up, one of them and two members of each partition never stopped, yet all 6 partitions of n0 are unavailable until n0 returns or is written off ("may know of decisions that the rebooted managers have forgotten"). Status's headline says "9 of 12 serving, 0 under-replicated" above a warning that 6 are unavailable.
Release 6434e623: 12 of 12 serve; longest wait 10.1 s, including the 6 s with no majority. No wrong answers in either.
Cause: Ballot.footing gives DOUBTED, Doubts.raise marks every node unheard, and Planner.java:397,470 neither take proposals for nor review a held partition.
