# A heap service's class was initialised twice at each start

**Found by** a tester of services, on real processes.

**Showed as** nodes that could not start, since a static initialiser registered an MBean.

**Cause.** The node bound one copy of the classes to check its options, and `KeptVersions` loaded another to run.

**Fix.** It runs the first, if that was loaded from the kept files of the same version.

**Still open** for an upgrade, in which one process must run both versions (`checks/bugs/upgrades/heap-upgrade-fails-to-register-again`). Nothing can take an MBean, a port or a native library from the old one, which some partitions may still need.

**Tests.** `ReloadingServiceTest.aServiceIsInitialisedOnce` and `checks/bugs/upgrades/heap-service-is-initialised-twice`.
