# SIGTERM during start-up ended a server with 143

**Found by** a tester of operators' commands.

**Cause.** Nodes, managers and gateways set their shutdown hook only once everything had started.

**Fix.** `Termination` is the first thing that such a process sets up. It exits with 0, after handing over whichever loops have started.

**Left.** A signal that comes while the launcher or the JVM itself is starting still gives 143. Nothing has been opened by then.

**Test.** `EarlySigtermTest`.
