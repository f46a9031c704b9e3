# A failed write could take synced batches with it

**Found by** reading the code.

**How it showed.** Once the emulator could leave a failed direct write's first block blank and unreadable, the log lost entries that it had synced. It was not shown on a real disk.

**Cause.** A write repeats the earlier bytes of its first block. After a failure the log moved to a new segment, and left that block as it was.

**Fix.** The log keeps those bytes, and writes them again until that works or the segment goes. A crash before then leaves damage, which is noticed and repaired from peers. Starting each batch on a block of its own would close that gap too, but would make a lightly loaded log tens of times longer.

**Tests.** `SpoiltBlockTest.aFailedWriteCostsNoneOfThem`, which fails without the fix.

**Cost.** A copy of at most 4 KB for each batch.
