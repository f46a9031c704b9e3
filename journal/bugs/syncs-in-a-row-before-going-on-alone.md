# Needless syncs in a row before a partition went on

**Found by** exploration, and listed as known issues. With syncs of 1 s, writes waited 18 to 28 s.

| Cause | Fix |
|---|---|
| A start read its small files and the store's list on the lane that prepares log segments. | They have other lanes. |
| After a drop, commits wait until the latest configuration is synced. The primary at once proposed another, and waited for that too. | It raises the floor afterwards. |
| A partition that is alone seals each commit, and the seal took turns with the log. | It has another lane, and the first is written while the managers decide. |
| The 8 s before going on alone counted from a write's arrival at the new primary, and the managers' 5 s from their verdict. On slow disks both come some 6 s after the failure. | Where a sync takes over 0.1 s, both shrink (`AloneWait`). There must still be 8 s without a commit, and 5 s of silence or a stopped disk. |
| A node with no peer yet called its disk stopped after 1.5 s, which is two slow syncs. | It allows six of its own syncs. |
| A partition that had been stuck went on refusing writes until its oldest was answered, which cost the backlog another round. | It takes them again as soon as it may commit. |
| A slow disk was probed without a pause, so each change waited for two syncs. | It rests between probes. |

These were not timed apart, and have no tests of their own. Putting off the log's confirming batch gained next to nothing, and was taken out. [Slow hardware](../slow-hardware.md) has the figures, and what is left.

**Cost.** On such disks, the first machine that returns from a blackout goes on alone 8 s after its start, and not 8 s after its first write.

**Tests.** `OpenScenariosTest.aLastMemberWithASlowDiskGoesOnInTime` and `aRestartedMemberBesideTwoHungDisksGoesOnInTime`.
