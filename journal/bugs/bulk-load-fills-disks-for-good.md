# A bulk load filled small disks for good

**Found by** a tester, on real processes: `checks/bugs/store/bulk-load-fills-disks-for-good`.

**How it showed.** 48 threads added 15 MB a write to disks of 400 MB. The stores ran out of space, and nodes stayed out after every row was deleted (3 of 3 runs). In one more run the stores ran out of space too, but two nodes recovered and the script passed.

**Causes.**

- The log kept four old files for reuse, however little was free, and its limit did not count them. Large writes make such files up to four times their usual 16 MB. A log whose limit was 64 MB thus took 225 MB, which is more than the reserve.
- Whether a write may add data was settled when it was queued for the worker, which can be seconds before it runs. With the other causes mended, three loops on a disk of 1 GB still left only 28 MB of a reserve of 268.
- The directory's size was kept for 100 times as long as its listing took, beside a fresh count of free bytes. Their sum, and so a small disk's reserve, shrank as the disk filled.

**Fix.** Files that wait for reuse take at most an eighth of the log's room, apart from the next segment's. The directory is listed again once a sixteenth of the room has come or gone. Queued writes are judged anew every 50 ms, after which those three loops left 123 and 171 MB in two runs. A heap service's one queued group for each partition is still judged when it is formed.

Our first guess was that the gauge must count what is logged and not yet in the store. That was not needed: those bytes leave the log as they enter the store, once the log really frees its files.

**Tests.** `SharedLogTest.filesThatWaitForReuseGoWhenTheDiskIsShortOfSpace`, `SpaceMeterTest` and `QueuedGrowthTest` fail without the fix.

**Cost.** With under about 1.5 GB free for each loop, the log keeps fewer than four files for reuse, and fills more new ones with zeros.

In a later run on busy cores, one node was dropped during the load and [never rejoined](dropped-node-stays-full.md).
