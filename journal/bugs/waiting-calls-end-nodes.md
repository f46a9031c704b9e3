# Calls that only waited their turn ended every node

**Found by** a tester of services, on real processes.

**Showed as** three nodes that left during a static initialiser of 10 s.

**Cause.** The calls that waited for the class could not notice that they were dropped, and counted as stuck. So did calls in line for a static lock, which a search for twins showed.

**Fix.** A dropped call's 2 s to notice do not run while an initialiser does, nor while the owner of its lock has had that for less than a call's time. This ends after 16 times a call's time.

**Wrong guess.** The first rule excused a blocked call while other dropped calls were ending. A node still left, probably since a new call had taken the lock for its whole 5 s.

**Tests.** `WatchdogTest.callsThatWaitForAStaticInitialiserEndNoNodeWhileItRuns` and the next, and in `checks/bugs/upgrades` `slow-initialiser-ends-every-node` and `dropped-calls-queue-for-a-lock`.

**Cost.** A node with a deadlock leaves 5 s later, and one with an endless initialiser 80 s later.
