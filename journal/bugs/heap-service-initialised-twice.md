# A heap service's class was initialised twice at each start

**Found by** a tester of services, on real processes.

**Showed as** nodes that could not start, since a static initialiser registered an MBean.

**Cause.** The node bound one copy of the classes to check its options, and `KeptVersions` loaded another to run.

**Fix.** It runs the first, if that was loaded from the kept files of the same version.

**In an upgrade** one process runs both versions, and the new one's calls were dropped (`checks/bugs/upgrades/heap-upgrade-fails-to-register-again`). The newest classes of a node's own version now take the MBean's name over (`MBeanNames`). That also spares a node its exit after a [stopped call](../stopped-calls.md). Nothing can take a port or a native library from classes that some partitions may still need, so that is a stated limit.

**Running only one version in a process** was weighed and not built. It would delete some 450 lines and that limit's place in upgrades, but:

- Old code would load what new code has saved, which the manual has promised never happens. With `@Migrates` it would misread that in silence. With a new field, a whole partition would refuse writes in the middle of a roll.
- A bad `load` would stop every partition's writes, where today they go on with the old version.
- The kept versions are needed anyway, for partitions that 0.6 has held back, and to convert older data.
- Initialisers must be repeatable in any case, since a stopped call has them run again.

**Tests.** `ReloadingServiceTest.aServiceIsInitialisedOnce`, `MBeanNamesTest` and `checks/bugs/upgrades/heap-service-is-initialised-twice`.
