# The last two nodes served nothing while they were cut apart

**Found by** a tester of replication, on real processes. With the link between the only two live nodes cut for 45 s, writes waited for the whole cut, and `status` gave no reason. Killing one of them, the worse fault, cost 9 s.

**Cause.** A partition was offered to go on alone only if no other machine was alive. The P4 check had the same rule, so no seed showed it.

**Fix.** A machine counts as absent once its cut from the primary has been seen for 3 s, with no gap over 7 s. The write still waits 8 s, in which the other end has its turn as primary and may find a stand-in. `min_copies = 2` still waits. `status` names the two machines. Cuts are summed up by machine, or each loop of a node would need a try of its own.

No rule of the model changes: it already lets any primary propose itself alone, and the managers' compare-and-set lets only one end do so. The P4 check now owes service in this case.

**The first version had a bug,** which one run of the tester's script with two nodes showed: one write waited 42 s. A write that comes after the ends have swapped once is not logged, and the [fix for reads](reads-count-as-a-writes-wait.md) forgot its wait at each new term, before the client had sent it again. The wait is now kept for 3 s into a term. `CutNodesTest.soTheyDoWheneverTheFirstWriteComes` guards that.

A throwaway story with random cuts among two to five nodes then waited too long in 10 of 400 seeds, all with nearly every link cut. A node that is outvoted left no record of a cut, and each such verdict began its 5 s of absence anew. With that mended none failed, and the longest wait was under 13 s. `soDoThreeThatAreAllCutApart` guards it.

**Since then** a [survey](../surveys.md) decides which machines are absent, and [the wait passes to a successor](two-nodes-cut-apart-beside-a-hung-disk-go-on-late.md).

**Cost.** During such a cut writes rest on one disk, where they used to wait.

**Tests.** `CutNodesTest.theLastTwoGoOnWithOneCopyAfterTheWaitAndWithTwoAfterTheCut` and `soDoesAPrimaryWhoseOnlyBackupDiesDuringItsCutFromTheThird`.
