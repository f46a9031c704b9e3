# A cache in a service's fields ended nodes with no alarm

**Found by** a tester of services, on real processes.

**How it showed.** A `Store` service kept 1 MB more in a field at each call. The primary ran out of memory, and then its successor.

**Cause.** Memory was watched only for a single slow call.

**Fix.** Such fields are only a cache. Once long-lived objects take three quarters of the heap, the node raises an alarm and replaces its instances. It does so again whenever a quarter of the remaining room has gone, so a heap that is merely full does not lose its caches at every call.

**Cost.** The measure includes old garbage, so a node that is close to its limit for another reason also alarms, at most once a minute for each worker. The alarm names no call: finding the one that keeps memory would need a walk of the heap.

**Not covered.** Static fields and a heap service's state only raise the alarm. [Loading the classes anew](initialiser-runs-out-of-room.md) would free static fields, and was not built: any full heap would set it off, and it breaks a healthy service that has a native library.

**Tests.** `SlowCallTest.aHeapThatFillsCostsTheInstancesTheirFieldsAndTheStoreNothing`.

Static fields have since [been covered](static-fields-fill-the-heap.md).
