# One read with a parallel stream ended all nodes

**Found by** a tester of services, on real processes.

**Showed as** three nodes out of heap, one after another, as the client repeated a read that collected `Stream.iterate(...).parallel()`.

**Cause.** The limits count and end a call's own thread, which only waited for the common pool. An endless loop there would have kept the pool's threads too.

**Fix.** The class loader makes a call's streams sequential after `parallel()`, `parallelStream()` and `StreamSupport`.

**Rejected.** Charging the pool's allocation to the calls that wait for it would blame sound ones, and would end none of its work.

**Not covered.** Work that a service hands to threads itself, as with `supplyAsync`, and `parallel` through a method reference.

**Tests.** `EndedCallTest.itsStreamsStayWhereItsLimitsCount` and `checks/bugs/upgrades/parallel-stream-fills-every-heap`.

**Cost.** Such a call has one core, and may need a longer `call_time`.
