# A parallel stream in one write stopped every node for good

**Found by** a tester of services, on real processes.

**How it showed.** A write that called `rows.put` from a parallel stream was acknowledged. Every node then halted as it applied the entry, and again at each start.
A read that did the same spoilt the disk store's cache, so that later reads gave wrong rows.

**Cause.** The store checked that a call was running, but not on which thread. Racing threads garbled the call's changes, which were logged as they were.

**Fix.** Use from any other thread drops the call, even if the service catches the error. That also keeps a service's background thread out of other calls.
Locking was not taken: every access would pay for it, and the order of the changes would still be a matter of chance.

**Cost.** A service that handed its store to another thread and waited for it used to work. An entry that was garbled before this fix still stops its nodes.

**Test.** `SlowCallTest.aCallThatUsesItsStoreFromAnotherThreadIsDropped`.
