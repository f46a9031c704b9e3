# A restore into more partitions ended every node

**Found by** a tester, on real processes.

**Showed as** three nodes out of heap, on a backup of 30 MB.

**Cause.** A request id does not tell its key, so each part got all of them, and nothing counted that.

**Fix.** `restore` weighs the ids first, and refuses what the nodes cannot hold. `--forget-ids` raises the horizon in their place, so a retry expires and never runs twice. The check reads the archive once more.

**Tests.** `MorePartitionsTest.idsThatTheNodesCannotHoldAreRefusedOrForgotten`, and `checks/bugs/restore/restore-into-more-partitions-kills-nodes`.
