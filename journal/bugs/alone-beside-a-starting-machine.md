# A partition went on alone beside a machine that was starting

**Found by** exploration of 6434e623: seeds 62203201, 62714726, 62705736 and 61334175.

**Cause.** In all four, the second machine had started on a disk with syncs of 0.8 s, and was still opening it when the write's 8 s were over. It had spoken to nobody, so the managers took it for absent.

| Seed | Log open after | First word to a manager after | What took the rest |
|---|---|---|---|
| 62203201 | 2.5 s | 10.5 s | One sync for each file of checkpoints, in a row |
| 61334175 | 2.3 s | 8.0 s | The same |
| 62705736 | 5.4 s, with damage to mend | not before the run ended | The same store |
| 62714726 | 2.5 s | not before the run ended | Five disk stores |

**Fix.** A node that is not open after 2 s tells the managers so, every 2 s. They then put off a proposal to go on alone by 4 s, less a commit and a sync, which is what P4's 15 s leave. If the node registers meanwhile, it stands in. The memory store also syncs its files on two lanes at the start. No check was changed.

The delay is the managers' and not the primary's, because a third kind of offer would have changed the stored configurations.

**What remains.** A machine that needs longer than that cannot be had within 15 s, and the partition goes on alone beside it. The "two machines" check still reports that, as it counts a machine from the start of its process. To stand in before the store is open would need a node that registers with its log alone. That was not tried, and `GoingAloneTest.aMachineWhoseStoresAreSlowToOpenStandsInMeanwhile` is expected to fail.

**Cost.** Beside a machine whose start hangs, a partition goes on alone after 12 s and not 8.

**Test.** `GoingAloneTest.aMachineThatIsOpeningItsDiskIsWaitedForWhileThereIsTime`. The two lanes have no test.
