# Exploration missed a heap service that read the real clock by the hour

**Found by** a tester of hosts and tools, with a rate limiter. Its replicas differ whenever one runs a write in another hour, as in a replay, yet every seed passed.

**Cause.** The emulator compares replicas, and all of them ran within one real second.

**Fix.** If a heap service's own classes can reach the real clock, every other node runs a second copy of those classes, in which that clock is 400 days and some hours ahead. The usual comparison does the rest.

**Not chosen.** Refusing any class that names the clock would blame a service that only logs how long it took.

A method reference such as `LocalDate::now` or `Date::new` escaped at first. It now names a bridge method, whose call is turned like any other.

Libraries are loaded again too (`Homes`), unless the code that the service reaches there is native or finds classes by name, or such a library uses them.

**Left.** Calls inside the JDK and those libraries still see the true time. A second copy of them would fail right services.

**Test.** `RealClockTest`, in which the case of the JDK is expected to fail.
