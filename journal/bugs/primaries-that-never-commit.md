# Ten seeds in which a partition did not resume

**Found by** exploration of 6434e623, and traced on that build.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 60208294, 62837285 | The only sure member was cut from two rebooted ones. Each time that it was appointed, it was blamed for the cuts and replaced by one that could take over only by hearing it. | A node that is cut from every sure member does not replace a primary for its cuts. | `DecisionsTest.afterThePrimaryIsCutFromBothBackups` |
| 60207553 | After false cuts on a lossy link, the primary was replaced by a stand-in with no state, which gave way at once. The old primary then sat out pauses of 4 and 8 s. | A pause for cuts ends when a successor gives way, and does not lengthen a later pause for giving way. | `CutNodesTest.aPrimaryThatWasBlamedForACutReturnsAsSoonAsItsSuccessorGivesWay` |
| 60214040 | A former had taken over and was then cut from the managers, so it could propose no members. Only other formers could replace it, and not the stand-in that had its copy by then. | Any holder is tried where nothing can commit. | `TakeoverTest.aStandInReplacesAFormerThatTookOverAndCannotReachTheManagers` |
| 60320729, 60314293 | [Late votes](late-votes-were-thrown-away.md) | | |
| 60501036 | Two of three managers were wiped. Their leader lasts for up to 4.8 s, and refuses a rebuild meanwhile. The emulated operator believed that after 3 s, and never asked again. | The operator now asks for 6 s. | None: the product is unchanged. |
| 62408193 | With syncs of 0.9 s, a wiped manager was not yet a voter after 5 s, when a second was frozen. One intact manager of three must wait. The P4 check takes any manager for caught up after 5 s. | None. The check is wrong here, and was left as strict as it is. | |
| 61821822 | All managers were wiped, and one was away during the rebuild. It got no seat, so the loss of a second stopped the group. The command says so, but the emulated operator does not add it. | [The leader goes on calling the listed addresses](manager-that-missed-a-rebuild.md), and seats whoever answers. | `RebuildTest.aManagerThatMissedTheRebuildIsSeatedWhenItReturns` |
| 61321814 | One partition took 250 requests a second of up to 3 KB over links with 4% loss and 60 ms of delay, beside two full copies. Writes committed throughout, but queued for 27 s. | Open, with the other cases of [packet loss](../packet-loss.md). | |

Two more back-offs came to light on the way.

- A primary's patience with a learner that keeps failing grows to 22 s, and no other stand-in was named meanwhile. Now a node that has not failed is named beside it. `DecisionsTest.aStandInThatHasFailedBeforeKeepsOutNoNodeThatComesUp`.
- When all disks had taken 5 s a sync, the first to recover dropped peers that were in their last slow sync, in 2 of 8 seeds of `SlowDisksTest`'s scenario. Its patience now starts to fade only 6 s after its own last slow sync. `SlowDisksTest.theFirstToRecoverDropsNobodyWhoIsInItsLastSlowSync`.

**Wrong guess.** Two stories for the first kind passed without the fix, since the two cuts were recorded 15 ms apart and the first backup was dropped in between.
