# The memory store stayed nearly full after all was deleted

**Found by** a tester, on real processes: `checks/bugs/store/memory-store-stays-full-after-deletes`.

**How it showed.** Disks of 700 MB were filled until writes were dropped, and another file took 50 MB. All rows were deleted, and 150 s later none of 100 small writes was saved.

**Cause.** Deleted rows stay in a partition's checkpoint until the next one. The log asks for that only as it grows, and it did not grow, since writes were dropped.

**Fix.** While space is wanted, the store saves each partition whose rows have shrunk by 2% and 4 KB since its checkpoint. The table now counts its rows' bytes exactly. Its count of the heap would not do, since a page keeps its room until three quarters are gone.

**Test.** `ShrunkCheckpointsTest` fails without the fix. In the script, writes resumed within 5 s.

**Cost.** Below twice the reserve, a shrinking partition may be saved once a second. The old checkpoint goes only after the new one is whole, so a partition is saved only once what remains of it fits in half of the free space.
