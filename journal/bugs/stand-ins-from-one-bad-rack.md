# Stand-ins were chosen from one bad rack, again and again

**Found by** seed 950001681 of `014d4fa8`. One rack lost 40% of its packets, and a partition tried its three nodes in turn for over 15 s, beside three healthy ones.

**Cause.** Placement prefers a node by rack and load, and the penalty for failing as a stand-in starts at 0.1 s. A stand-in that crawls is also kept for up to 11 s, and longer each time.

**Fix.** Machines that have not failed this primary go first, and among them those that its [survey](../surveys.md) has reached. While every named stand-in has failed or is missed, one that is reached is named beside them.

**Tried first.** The order alone. Half of the test's seeds still waited.

**Cost.** A former that has failed in the last five minutes no longer goes before a machine that needs a full copy, though it is still recalled beside it.

**Test.** `GoingAloneTest.machinesThatHaveFailedAsStandInsDoNotKeepAnUntriedOneOut`.
