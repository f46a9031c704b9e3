# A returning node deleted the last copy of a partition

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A node had been replaced while it was stopped. Then all members of one of its old partitions died. The operator started the node to recover
from its disk, and it deleted the copy as it registered.

**Cause.** The managers named an unknown holder only if the partition had no members at all, and dead members counted.

**Fix.** It becomes a former whenever the partition is short of members or one of them is out of touch. `recover` then finds it, and the copy goes once the partition is whole
and each member has just been heard. The first try went by the members' verdicts, and failed: nodes that die together leave no peer to report them.

**Not fixed.** A node that was only paused or cut off acts on the news that waited for it, from when the partition was whole. Left to try: have it ask the managers afresh before
it deletes a copy.

**Tests.** `RecoverTest.aNodeThatReturnsWithTheLastCopyKeepsItForRecover`; `aNodeThatWasOnlyPausedKeepsTheLastCopyToo` is expected to fail.
