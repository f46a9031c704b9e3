# A running Java client went by the schema of its start

**Found by** a tester, on real processes. After an upgrade that added `Events`, `events()` still said that there were none. And a client that was started with a draft of a new method read the deployed version's 1234.50 as -4.

**Cause.** Nothing made the client ask again, and a method that the cluster lacked was never compared.

**Fix.** `events()` asks the managers before it refuses. Each call of such a method first asks its key's primary, until an enabled version has the method.

**Not chosen.** Asking the managers for the method too. Calls must not need them, and an asynchronous one must not block.

**What failed.** A stage behind that question wrapped the call's failure (`upgrades/early-client-gets-wrapped-failures`). And I had missed a draft of a new field (`upgrades/early-client-misreads-a-later-field`), so a method now counts if the cluster lacks any part of it. A third tester found that calls which waited for the question were outside the client's limit on memory.

**Still open** for a draft field of an event (`upgrades/early-client-misreads-a-later-field-of-events`). No fix was tried. The reader would have to ask again when an event holds more than the schema that it compared.

**Cost.** One more read, with a time-out of its own, for each such call while the client is ahead of its cluster.

**Tests.** `upgrades/running-client-never-sees-added-events` and `upgrades/early-client-misreads-a-later-method`.
