# A late mount needed `recover` if a manager was late at the reboot that mended the mounts

**Found by** a tester of the changes to the managers, on real processes. With every process up and every disk intact, no partition served, and `status` said that a member's copy was gone.

**Cause.** The managers rebuilt themselves unasked, and carried over neither the notes of displaced members nor the records of replaced disks. The remembered configuration, which had no members, outranked those on the disks.

**Fix.** A rebuild keeps both, with every displaced member doubted, and judges a returned disk by its own marks. If such a disk is damaged or an image, the notes are dropped and the partition waits for `recover`, as for any member.

**What failed first.** The rebuild then declined, because a learner of the memberless configuration had been on a blank disk that was now gone. With no member, no learner can have gone on, so they are no longer asked for.

**Test.** `LateMountTest.aRebuildOfTheManagersRemembersWhoseVolumesAreAwaited`. `oldImagesAreFoundOutAcrossARebuild` guards the other side.
