# After a blackout, damaged logs made an intact copy wait for `recover`

**Found by** a tester, in the emulator: `checks/bugs/fleet/blackout-with-two-damaged-logs.toml`.

**How it showed.** All three nodes lose power, and bits flip on two. Partitions waited for an operator, often all 90, though the third node had everything.

**Causes.**

- A damaged log had no vote, so nothing showed that the intact one was no old image.
- A torn last write, which a power loss under load often leaves, cost a disk its id if any other bit on it was wrong.

**Fix.** Damage that a start can trace usually leaves the log's end known, from its stored shape or from a later append (`FoundPartition`). Such a node stays a voucher and tells that end. The takeover goes on if the best log reaches it, which is just what it would do if the log were whole. An exposed image still has no vote.

Every batch is now followed by an end mark, as those in recycled files were. A tail with a sound head and no mark never finished, and leaves its node doubted like any torn write. Damage that takes the mark too looks the same. It can lose a write only if every other member has lost it as well.

With its load cut to 18 s, the scenario failed on 10 of seeds 1 to 12 before, and on none after.

**What still waits.** A partition whose last change is in the damaged batch, a disk whose damage cannot be traced, and a node that restarts again before it is heard. The first two cannot show their end. The third could, if the end were stored. So does a partition whose damaged log had more than any other. The check of P4 knew that wait by the voucher's being lost, and blamed it after this change (seed 5510243). It now excuses the wait only if a start on a damaged disk found that very log shorter than it had been.

**What failed.** A missing mark alone was first taken for a torn write. `OldDamageTest` showed that this passes a batch whose head is destroyed.

The story of the image first damaged two batches in a row, and so never reached the new rule. Its planted bug showed that. Damage to the last batch alone passes for a torn write, before this change as after it. Beside an image, all three disks have then lost that write, and the partition goes on without it.

**Cost.** Eight more bytes in each write of the log. One more field in `Register`, and in `Opened` from feature level 2.

**Tests.** `DamagedWitnessTest.theThirdCopyRestoresTwoDamagedOnes` and `RecoveryTest.oneWhoseWriteNeverReachedItsEndIsTornWhateverElseIsDamaged` failed before. The other stories there show that an image is still not served.
