# The check failed two kinds of right service

**Found by** a tester of the test kit.

**A service that drops calls by throwing an `Error`** ended the check with that error, when the search tried an order that never happened. Only a stack overflow in a write was caught.
Now any error but a full heap rules that order out, in writes, reads and hints. Test: `CheckerTest.anOrderInWhichACallWouldBeDroppedIsOnlyNotTheOne`.

**Still open: a service on a store that saves the system's time** is called not linearizable on real processes. The model reads another time, and the check does not see it do so.
Running the model twice would tell only if the clock ticked in between, so the verdict would vary from run to run. No code was tried. Take the given `Clock`, or return false from `isOwnModel()`.
`CheckerTest.theSystemsTimeInARowIsNotBlamedOnTheCluster` is expected to fail.
