# A call that threw an earlier call's miss ran for ever

**Found by** a tester, as a lead, and then shown on real processes. A static map of futures kept the disk store's `Miss`, and its service threw that again. The reads got no answer.

**Cause.** Any `Miss` that ended a call had it run again, whoever had thrown it.

**Fix.** One that has not come through the call's own rows drops the call, as any other `Error` does. A cache that is not static never had the bug, since a miss replaces the instance.

**The rest of it.** The static cache still held the error, so its key failed on that node until a restart: 2,788 of 4,000 cold reads did. Now the first such call has the classes loaded anew, and is sent again. That alone would cost new classes for each cold key, and soon get the method refused. So from then on the node ends no call of the service for a miss, and its calls wait for the disk on their workers. That costs such a node its overlap of cold reads, until it restarts. A miss that a future has wrapped in an exception counts too; before, it became the method's answer.

The same cache would keep the error of a dropped call, or a row that is never committed, so the manual still says not to fill one from the store. Classes in `lib/` cannot be loaded anew, and there the call is dropped as before.

**Tests.** `KeptMissTest`, `StoppedCallTest.aKeptMissCostsTheClassesOnce` and `upgrades/kept-miss-stops-a-partition`, in which all 4,000 reads now succeed.
