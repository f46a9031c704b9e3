# A second standby showed no lag after a switch to the first

**Found by** a tester, on real processes. It showed under 100 ms while it lacked 200 of 220 writes.

**Cause.** The source's log was quiet, which counted as having every write. The source also told any promoted standby that it had yielded.

**Fix.** A standby never passes a final seal for another cluster, and takes no copy that has one. Its time stands still, and `status` names that cluster. A source yields only to its successor, and `standby` refuses one that has handed over.

**Limit.** A standby that passed such a seal under an earlier release does not notice it later.

**Test.** Two stories of a second standby in `StandbyClaimsTest`, by the log and by a copy. Both were seen to fail.
