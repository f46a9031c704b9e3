# After a late mount, one rebooted old image led alone

**Found by** a tester of the changes to the managers, on real processes. It was a regression from [the fix for late mounts](volumes-mounted-late.md): 6434e623 waits for `recover`.

**How it showed.** The nodes lost power and started without their volumes. The first volume to return was an old image, taken while the managers were down, so no mark exposed it. It led alone, and 106 of 994 acknowledged writes were lost, though two intact disks returned ten seconds later.

**Cause.** The first disk to return became the only member. A takeover had then "heard every member" with one doubted answer, although the managers' own note said that another disk might return.

**Fix.** A displaced member is no longer reinstated when it registers, but when the partition is reviewed, by one rule: with no member left, it takes a sure one, or all of them. A write-off or damage ends the wait for a disk, and `status` names only those that are still away.

**What that missed.** The next tester lost writes again, with the intact volume on the node that started blank first. Its note had been dropped, since the other two could still have committed without it. It cannot be a member again, but the note now stays until a primary's proposal, and its disk is awaited and then heard as a voucher.

**Cost.** After a power loss and a late mount, a partition waits for each of its last members' volumes, or for `write-off` or `recover`.

**Test.** `LateMountTest.aRebootedVolumeThatReturnsFirstWaitsForTheOthers` and `theVolumeThatWasMissedFirstIsHeardToo`.
