# Syncs queued behind each other on slow disks

**Found by** exploration, seeds 303000006339 and 202707000882, and traced by listing each sync with its lane and the time at which it was asked for. A copy of 6 KB took 15 s on a disk that needs 0.8 s for a sync.

| Cause | Fix | Gain by itself, with syncs of 1 s | Test |
|---|---|---|---|
| Whoever asked for the store's list while one was being saved waited for the next too, even if nothing had changed. | They share the one under way (`Catalog`). | Together with the next row, a copy into a new store takes 5 syncs in a row, from 10. | `SlowSyncsTest` |
| The list's draft and the names of new runs were synced one after the other. | They overlap. | A list takes 2, from 3. | The same |
| The seal of a partition on one machine took turns with the store's lists. | It has its own lane. | The median write beside constant flushes takes 2.6 s, from 3.7. | `SlowHardwareTest.aSingleReplicasWritesDoNotWaitForItsStoresSyncs` |

**Cost.** Two more threads for each loop, which sleep unless they have work.

**Tried and dropped.** One new lane for the seal and the overlapping sync gained nothing for a single replica. One for the seal and the node's notes made its restart 2 s longer.

**Taken out again, and still open.** The largest cause in the first seed was another. A node stores the managers' latest version up to five times a second, each time with two syncs, and never waits for the last (`HeardVersion`, `SealedFile`). The bulk lane fell 7 s behind in that trace, and copies and new segments queued there. We let one write at a time serve all who had asked, synced the name once in a boot, and gave those files a lane of their own. We also moved a start's identity file off the log's lane, which saves about one sync. The first seed and 202706000124 then passed, and so did 300 new ones. Both fail again now.

But nine stories then failed, in `SlowDisksTest`, `NamedWaitsTest`, `GivenUpTest` and `StandInsInTurnTest`, which we had not run first. They pass once both changes are out. Without only the identity's, eight still fail. We did not trace why, so it is unknown whether the stories rest on the old timing or the system on the old order. `SealedFileTest` is marked.

**Left.** Copies that arrive together each sync a file of their own, in turn: six of 40 bytes took 5 s.
