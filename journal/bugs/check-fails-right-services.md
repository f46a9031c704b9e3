# The check failed two kinds of right service

**Found by** a tester of the test kit.

**A service that drops calls by throwing an `Error`** ended the check with that error, when the search tried an order that never happened. Only a stack overflow in a write was caught.
Now any error but a full heap rules that order out, in writes, reads and hints. Test: `CheckerTest.anOrderInWhichACallWouldBeDroppedIsOnlyNotTheOne`.

**A service on a store that saves the system's time** was called not linearizable on real processes. The model reads another time, and the check does not see it do so.
Running the model twice would tell only if the clock ticked in between. So before a key is called wrong, its calls run again in [a copy whose clock is a year ahead](coarse-real-clock-unseen.md).
If results or rows differ, the key is undecided, and the message gives the cause and the way out. No history holds the times that such a service read, so no check can do more.
Tests: `CheckerTest.theSystemsTimeInARowIsNotBlamedOnTheCluster` and `aKeyOfThatServiceWhoseCallsNeverTookTheTimeIsStillJudged`.
