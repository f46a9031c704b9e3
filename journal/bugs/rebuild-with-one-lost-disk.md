# After a rebuild, one lost disk makes partitions wait

**Open.** Found by the audit, and shown by a tester: with two of three managers and one node wiped, the partitions wait for `recover`, although two intact replicas answer.

**Why it stays.** Take two runs. In the first, the three disks are wiped while all is well. In the second, the survivors are cut off for ten seconds, the other node goes on alone with the two managers and saves a write, and then the three are wiped.
The survivors see the same in both: silence, and then blank processes. Serving in the first means answering without an acknowledged write in the second, with no operator's consent.
See [rebuild-needs-every-member.md](../rebuild-needs-every-member.md) for what else was tried.

**Test.** `RebuildTroublesTest.twoIntactReplicasServeAfterItThoughTheThirdIsLost`, expected to fail.
