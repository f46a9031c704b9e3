# A hotfix erased the events of the version that replaced it

**Found by** a tester, as a lead, and then shown on real processes. Version 2 was withdrawn, a hotfix of version 1 ran, and version 2 came again. In that upgrade the hotfix erased 53 of 53 events that were to be kept for 30 days.

**Cause.** Versions rank by their first appearance, and [the last may shorten](old-node-shortens-keep-for.md) a partition's time.

**Fix.** When a node changes to an earlier version, or a new node brings one, the lineage notes the last as withdrawn. It then shortens nothing either.

| Option | Verdict |
|---|---|
| Move a returning version to the end | A step back would erase events. |
| Let the last shorten again once all nodes run it | A step back to the hotfix would. Its restarts are those of a second try of a version with a shorter time. |

**Cost.** That second try leaves the longer time in force, until the partition has no events or a new jar comes. The enabled schema has one more list at its end, which e2c9c0e7 passes over.

**Tests.** `StoredCallsAndEventsTest.norDoesAHotfixThatCameWhileThatVersionWasWithdrawn` and `upgrades/returning-version-loses-its-events`.
