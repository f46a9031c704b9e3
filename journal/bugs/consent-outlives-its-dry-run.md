# `recover --accept-loss` emptied partitions that had served since the dry run

**Found by** a tester of the operators' commands, on real processes: 200 of 200 acknowledged writes were lost.

**Cause.** An unchanged floor was taken for "has not served". Members that are only frozen go on in the same term, with the same floor.

**Fix.** A dry run lapses for a partition when its primary reports that it serves, or when a member that was silent at the dry run is heard again.
The second covers a member that saves a write and stops before it has reported. A negative version is refused; it used to count as "recovered since".

**Cost.** If a member comes back only for a moment, the dry run must be repeated.

**Left.** Members that serve while they stay cut off from the managers cannot be seen. The dry run names them, and says that what they hold is discarded.

**Test.** `RecoverTest.aPartitionThatHasServedSinceTheDryRunIsLeftAlone` and `aVersionThatNoDryRunGaveRecoversNothing`.
