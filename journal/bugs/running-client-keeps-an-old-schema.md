# A running Java client went by the schema of its start

**Found by** a tester, on real processes. After an upgrade that added `Events`, `events()` still said that there were none. And a client that was started with a draft of a new method read the deployed version's 1234.50 as -4.

**Cause.** Nothing made the client ask again, and a method that the cluster lacked was never compared.

**Fix.** `events()` asks the managers before it refuses. Each call of such a method first asks its key's primary, until an enabled version has the method.

**Not chosen.** Asking the managers for the method too. Calls must not need them, and an asynchronous one must not block.

**What failed.** A stage behind that question wrapped the call's failure (`upgrades/early-client-gets-wrapped-failures`). And I had missed a draft of a new field (`upgrades/early-client-misreads-a-later-field`), so a method now counts if the cluster lacks any part of it. A third tester found that calls which waited for the question were outside the client's limit on memory.

**Events.** A fourth tester found that a draft field of an event was still misread. A reader now decodes an event only if the type that it has compared holds all of it, or all of the client's class. Otherwise it asks the key's primary, and then the managers, since an earlier version may lead by then. A wait keeps asking through an outage.

**Two twins,** found by reading and shown against a scripted node. A failover between the question and the call took the call to a version that nobody had compared. Its result was misread, and so were its arguments if that version was enabled by then. Now the client itself refuses a call that the version which it asked cannot take. It asks again if a result holds more than that version has.

**Two time-outs.** A review found that a blocking call had its own copy of the question, and with it a second time-out. All calls now go through `EarlyMethod`.

**Cost.** One more read, within the call's time-out, for each such call while the client is ahead of its cluster. If a result's second question goes unanswered, the write is `UNKNOWN`.

**Tests.** `EarlyClientTest`, `upgrades/running-client-never-sees-added-events` and the scripts whose names begin with `early-client`.
