# A rebuild waited for a removed node

**Found by** a review of [outdated lists](rebuild-with-outdated-lists.md), in the emulator.

**How it showed.** A node or the last manager was down during a `remove-node`. With no manager left that knew of the removal, the rebuild waited until the removed node was written off.

**Cause.** The rebuild took the union of all lists of nodes, since nothing showed which was the later.

**Fix.** From feature level 2, the charter counts the directories that were removed under each node's number. A list that knows of fewer removals of a node than another charter is outdated for that node (`Roster`).

**Not chosen.** A version on the list. A later list may lack a node that an earlier rebuild has only missed, and that one must be waited for.

**Cost.** Format 3 of `charter`, with a few bytes for each number that was ever removed.

**Tests.** `RebuildTroublesTest.norOnceNoManagerIsLeft` and `norIfTheLastManagerMissedTheRemoval` failed before. `itDoesWaitForANodeThatHasJoinedUnderARemovedOnesNumber` guards the other side.
