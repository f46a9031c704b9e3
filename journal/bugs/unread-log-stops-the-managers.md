# A log that nobody read stopped the managers

**Found by** a tester of hosts, with standard error on a full pipe.

**How it showed.** Nothing failed over, and SIGTERM did not end the process.

**Cause.** Loops wrote their log lines themselves, and blocked.

**Fix.** `LogPipe` replaces standard error in nodes, managers, gateways and the status page. A thread of its own writes it, up to 4 MiB
wait, and the rest is dropped and counted. A process that ends waits a second for it. The JVM's own log is asynchronous too.

**Cost.** Lines of the last moment before a SIGKILL can be lost.

**Tests.** `HostTroubleTest.aFullLogPipeHoldsUpNeitherAManagerNorItsStop`, `LogTest`.
