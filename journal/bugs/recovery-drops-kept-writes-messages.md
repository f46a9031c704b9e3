# After a `recover`, messages of writes that it kept are dropped

**Found by** exploration: seeds 9700010156 and 9700018581 on 57424061. A message ran where an earlier one was due, which looked like a wrong order.

**Cause.** A primary was cut off with entries that were not committed. Its successors sent messages of a later term, and lost their disks. `recover` went on from the old primary, so those entries were committed after all. Their messages bore the old term, which is below the targets' marks, so the targets took them for repeats.

**Fix.** Beside its mark, a target keeps the last stamp that it took of each of the source's latest 32 terms (`TermEnds`). A message beyond the end of its term is new. The row is written only when the term changes, and from feature level 2.

**Not chosen.** Stamping the outbox anew would double the messages that had arrived but were not yet settled. Cutting the tail off would lose saved writes, since nobody knows where the lost term began.

**Test.** `MarksTest.messagesThatARecoveryBringsBackAreTakenOnceAndInOrder`, and the scenario in `OpenFindsTest`.

**Cost.** One more row for each pair of partitions that exchange messages, of 49 to 793 bytes.
