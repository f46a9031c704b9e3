# Stand-ins were chosen from one bad rack, again and again

**Found by** seed 950001681 of `014d4fa8`. One rack lost 40% of its packets, and a partition tried its three nodes in turn for over 15 s, beside three healthy ones.

**Cause.** Placement prefers a node by rack and load, and the penalty for failing as a stand-in starts at 0.1 s. A stand-in that crawls is also kept for up to 11 s, and longer each time.

**Fix.** Machines that have not failed this primary go first, and among them those that its [survey](../surveys.md) has reached. While every named stand-in has failed or is missed, one that is reached is named beside them.

**Tried first.** The order alone. Half of the test's seeds still waited.

**Cost.** A former that has failed in the last five minutes no longer goes before a machine that needs a full copy, though it is still recalled beside it.

**Test.** `GoingAloneTest.machinesThatHaveFailedAsStandInsDoNotKeepAnUntriedOneOut`.

## It came back in one run of six

The test above passed its six seeds by luck: 7 of 40 waited over 15 s, and any change of timing could fail it. A machine that loses 40% of its packets still answers most surveys, and each new leader of the managers forgot who had failed.
A survey now also says who took over 50 ms to answer. The managers prefer the others, and name one of them beside a learner that was late, unless that is a former and needs no copy. The longest of 200 runs then waited 8.6 s.
Where every machine is late, as between distant zones, nothing changes. A learner that is late once may get a second beside it, which costs a copy.
