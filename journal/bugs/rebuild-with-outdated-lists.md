# Rebuilds that went by outdated lists

**Found by** seed 972015617 on d3335caa, and by testers of the managers.

| How it showed | Cause | Fix | Test in `RebuildTroublesTest` |
|---|---|---|---|
| A second rebuild never ended (the seed). | The nodes had forgotten a manager that the first had gone on without, and it coordinated. The other managers named it, but were blank, and so ignored as being of an earlier epoch. | A node learns a coordinator's address from any manager. | `aSecondOneIsCoordinatedByAManagerThatTheNodesDoNotKnow` |
| It waited for a node that was removed. | It awaited every node in any charter or in any manager's memory, however old. | A removal that the best memory has counts, unless a node that knows more lists the node again. | `itDoesNotWaitForANodeThatWasRemoved` |
| A removed manager got a seat. | An unasked rebuild seated those of its coordinator's log, which lagged. | It seats those of the manager that knows most. | `aCoordinatorThatMissedTheRemovalOfAManagerGivesItNoSeat` |

**What remains.** With no manager left, a node that was down during a removal still makes the rebuild wait, until `write-off`. Charters have no order: the one without the node may be from restored managers that never knew it. `norOnceNoManagerIsLeft` is expected to fail.
