# Exploration missed a heap service that read the real clock by the hour

**Found by** a tester of hosts and tools, with a rate limiter. Its replicas differ whenever one runs a write in another hour, as in a replay, yet every seed passed.

**Cause.** The emulator compares replicas, and all of them ran within one real second.

**Fix.** If a heap service's own classes can reach the real clock, every other node runs a second copy of those classes, in which that clock is 400 days and some hours ahead. The usual comparison does the rest.

**Not chosen.** Refusing any class that names the clock would blame a service that only logs how long it took.

A method reference such as `LocalDate::now` or `Date::new` escaped at first. It now names a bridge method, whose call is turned like any other.

**Left.** Calls inside libraries or the JDK still see the true time. Loading every library twice would break those with native code.

**Test.** `RealClockTest`, in which the case of a library is expected to fail.
