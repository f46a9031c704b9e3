# After a switch, every write of an unchanged service was dropped

**Found by** a tester, on real processes. A `KeyState` whose `load` sorts a list had run under release 0.5. A standby of 0.6 with the same jar was promoted, and dropped 100 of 100 writes. The source had stopped for good.

**Cause.** Whether a version was checked depended on the release under which it had first run. A [fix for restores](restored-version-is-unchecked.md) marked every inherited version as checked, the first one too. `promote` tried only a heap service's `load`, and nothing of a `KeyState`.

**Fix.** [One exact rule](../exact-save-and-load.md) holds for every version, so this service must be adapted in any case. `promote` has the standby's nodes check every stored state before it stops the source, and refuses.

**Tests.** `checks/bugs/upgrades/switch-drops-writes-of-an-unchanged-service`, and `CheckServiceTest.norIsASource`.
