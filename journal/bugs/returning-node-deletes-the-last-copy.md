# A returning node deleted the last copy of a partition

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A node had been replaced while it was stopped. Then all members of one of its old partitions died. The operator started the node to recover
from its disk, and it deleted the copy as it registered.

**Cause.** The managers named an unknown holder only if the partition had no members at all, and dead members counted.

**Fix.** It becomes a former whenever the partition is short of members or one of them is out of touch. `recover` then finds it, and the copy goes once the partition is whole
and each member has just been heard. The first try went by the members' verdicts, and failed: nodes that die together leave no peer to report them.

**The second half.** A node that was only paused or cut off still acted on the news that had waited for it, from when the partition was whole. So did one that restarted
within two seconds of the members' death. Now no configuration deletes a copy that `recover` could use. The node keeps it, idle, and asks the leader, which probes the members and
decides 0.4 s later: the copy may go if the partition is whole and a member has been heard since the question, and is named again if the partition is not whole.
The answer lapses 3 s after the question, since it too can wait for a paused node.

The first try wanted every member heard. One member that was cut from the managers then kept a drain from ending, though its peers vouched for it.

The replica stays alive meanwhile. One that was made anew over its running state would skip what a start does to make state and log agree.

**What remains.** If all members die between the leader's hearing and the deletion, which is at most 3 s, the copy is gone. No message can close that.

**Cost.** A replaced copy is deleted about half a second later, and not while the managers are unreachable. Each round of deletions takes one commit of the managers.

**Tests.** In `RecoverTest`: `aNodeThatReturnsWithTheLastCopyKeepsItForRecover`, `aNodeThatWasOnlyPausedKeepsTheLastCopyToo`, `aNodeThatReturnsJustAsTheMembersDieKeepsTheLastCopy`,
`aNodeThatIsPausedAgainDoesNotActOnTheLeaveThatWaitedForIt` and `aReplacedNodeDeletesItsCopyWhileTheMembersLive`.
