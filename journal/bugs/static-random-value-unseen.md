# `sim` passed a heap service with a random value in a static field

**Found by** a tester of the test kit. On real nodes, both backups stopped at the first write.

**Cause.** Emulated nodes share the service's classes. Half of them got a second copy only if the code could read the real clock.

**Fix.** They also get one if it draws unseeded random values.

**Not chosen.** Always loading a copy would break tests that watch or steer a service through its static fields.

**What remains.** The order of `Set.of` and `Map.copyOf` is drawn once for each JVM, and the emulator has one. `RealClockTest.replicasDifferForAnOrderThatEachJvmDraws` is expected to fail.

**Test.** `RealClockTest.replicasDifferForARandomValueInAStaticField`.
