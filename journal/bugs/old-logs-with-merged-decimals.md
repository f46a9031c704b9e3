# The upgrade stopped heap partitions that had the keys 1.5 and 1.50

**Found by** two testers of the upgrade, on real processes. It came from [keeping such keys apart](decimal-written-but-not-readable.md).

**Cause.** The logs of 6434e623 hold digests of results and samples in which those keys were merged, and sets that arrived as one item. The replay used the new encoding.

**Fix.** A write or a sample that an earlier release logged runs with that release's encoding of arguments, results and state. Checkpoints and reads always use the new one.

**Not chosen.** Mending the bytes afterwards, as for half a surrogate pair: which key survived depended on the map's own order. Ignoring the old digests would have let a set argument change what was acknowledged.

**Left.** An old logged read has no mark of its release. One that returned such a map, with no sample after it, raises a false alarm at the upgrade, and the partition goes on.

**Test.** `HeapValuesTest.decimalsThatTheLastReleaseTookForOneKeyReplayAsTheyRan`, on disks that 6434e623 wrote.
