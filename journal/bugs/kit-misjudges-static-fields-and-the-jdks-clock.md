# The check blamed answers that went by a static field or by the JDK's clock

**Found by** testers of the test kit, whose finds were left open.

**How it showed.** A counter in a static field gave "not linearizable", with another answer named at each run. So did the time of a `LogRecord`.

**Cause.** The model shares the nodes' static fields. It was run again in a second copy of the classes only if they named a clock or a source of randomness, and the JDK cannot be copied.

**Fix.** Before a key is blamed, its calls always run several times in a new copy. If they differ, the key is undecided, and the message names static fields. So it is if they reach a method of the JDK that reads the time, which `JdkClocks` finds from the JDK's own class files.

A copy for each emulated node would show what a failover does to such a field, but tests steer and watch services through static fields. The trace of such a service still depends on earlier runs in its JVM, as any does that is not deterministic.

**Not covered.** A method that reads the time only through another class of the JDK. Following those calls would reach the clock from logging and from `String.format`, and leave real mistakes undecided.

**Tests.** `RealClockTest.soAreThoseOfAClockInTheJdk` and `aServiceWithStateInAStaticFieldReplays`, which were expected to fail, and `andItsKeysAreUndecided`.

**Cost.** The classes are loaded once more for each key that fails.
