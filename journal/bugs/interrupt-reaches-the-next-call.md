# A call's interrupt flag reached the next call

**Found by** a tester of services, on real processes, also on 6434e623.

**How it showed.** One method set its thread's interrupt flag. Calls for other keys then threw `InterruptedException`, and heap replicas differed, since each batches its calls in its own way.

**Cause.** The worker cleared the flag only between batches.

**Fix.** `ReloadingService`, through which a node runs the classes on `--classpath`, clears it after each write, read, save and load. Before a call it would swallow the interrupt with which that call is dropped.

A tester of the test kit then found that the emulator and the model kept the flag, and so failed a service that nodes run well. They clear it in `HostedMachine`.

**Tests.** `ReloadingServiceTest.aCallsInterruptDoesNotReachTheNext` and `InterruptTest`.
