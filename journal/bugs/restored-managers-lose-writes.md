# Managers that were restored from images lost writes, and issued versions twice

**Found by** the review of the manual's limits and seed 62329180, and shown by a tester on real processes: 72 of 96 writes were lost whose disks were intact. After a restore of everything, a running gateway stopped serving some keys.

**Cause.** All managers voted, so they confirmed each other. By their old records two long-dead members were sure, and took over. The versions that they then issued had been issued before, so nodes and gateways took the wrong ones for the latest.

**Fix.** A term that sure voters did not elect opens with a command that raises a doubt. It comes before any commit of that term, since a commit makes the voters sure.

- Versions leap 64 terms ahead, plus the time of day.
- Nodes store the highest version that they have heard of. One inside a leap, or beyond it, confirms the doubt, and the managers rebuild themselves.
- Until then a partition is held while one of its members or learners is unheard.

If the operator writes the unheard node off, the others go on as doubted members, and a later rebuild records the leap as a gap. Either way a node that returns with the forgotten writes keeps them.

The new draw found that naming a returned node for its old copy gave a held partition a new version (seed 7200564). That now waits too. A registration that loses a disk still changes it; the rebuild ranks such a version as the image's.

**Rejected.** Only marking the members as doubted: a member that the partition has left deletes its copy, counts as lost, and lets the others go on. Adopting what each node shows: it may name nodes that the image never had.

**Cost.** If a majority of the managers loses power while a member is away, its partitions wait for it or for `write-off`, though the others are sure. No process can tell that run from the one above.
A clean stop of the managers spares the wait. The price is that a cold image is believed if no node that is up has heard the managers since it was taken; a later node then raises the alarm.

**Test.** `RestoredManagersTest`, and the model `images`, whose first version had no learners and failed for that. Exploration now restores all managers, and has blackouts with a late manager and old images of nodes. The check of P4 has learnt the new wait from the faults themselves (`Circumstances.isUnheard`).

**Ended** by the [one rule for witnesses](../one-rule-for-witnesses.md), also for images of a clean stop, a manager's write-off and an emptied member. `WitnessTest` has the stories.
