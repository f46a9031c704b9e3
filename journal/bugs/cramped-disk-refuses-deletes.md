# A disk with under half of its reserve refused deletes

**Found by** a tester, on real processes, as a regression of [the fix for overwrites](overwrites-fill-the-reserve.md). All 80 deletes of 100 bytes from states of 20 KB were dropped.

**Cause.** A write counted as a delete only if it wrote little more than eight times what it freed. A saved state is rewritten in far larger pieces.

**Fix.** Any write that shrinks its partition is taken. The ratio counts only once a member has an eighth of its reserve left, where a disk counts as failing anyway.

**Test.** `DiskSpaceTest.alsoForSmallOnesFromALargeSavedState`, which fails without the fix.

**Cost.** Such deletes can use the reserve down to that eighth while merges are behind.
