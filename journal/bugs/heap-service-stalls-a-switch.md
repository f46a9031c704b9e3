# A planned switch of a heap service stopped both clusters

**Found by** a tester, on real processes. With 60 clients and syncs of 10 ms, no write was acknowledged for over 80 s, and the switch could not be given up.

**Cause.** A group of writes counted as pending even if all were refused. A closed partition takes a transition only while nothing is pending, and retries left no gap.

**Fix.** Only an entry in which something ran is pending (`Runner.leavesTrace`). A standby's own steps could keep a promotion out in the same way, so they now leave a gap for a transition that was refused. That twin comes from reading.

**Test.** `StandbyClaimsTest.refusedCallsOfAHeapServiceDoNotHoldUpASwitch`, seen to fail without the fix.
