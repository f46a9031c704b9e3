# A call that threw an earlier call's miss ran for ever

**Found by** a tester, as a lead, and then shown on real processes. A static map of futures kept the disk store's `Miss`, and its service threw that again. The reads got no answer.

**Cause.** Any `Miss` that ended a call had it run again, whoever had thrown it.

**Fix.** One that has not come through the call's own rows drops the call, as any other `Error` does. A cache that is not static never had the bug, since a miss replaces the instance.

**What remains.** The static cache still holds the error, so its key fails on that node until a restart: 2,788 of 4,000 cold reads did. The same cache would keep the error of a dropped call, or a row that is never committed, so the manual now says not to fill one from the store.

**Tests.** `KeptMissTest` and `upgrades/kept-miss-stops-a-partition`.
