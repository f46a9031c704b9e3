# A full node can stay out after a partial delete (open)

**Found by** a tester, in one of two runs. Its first copies took its free space from 21 to 3 MB.

**Causes.** There are two, and either is enough.

- The node had 22 MB free and 50 MB of log. At its start it flushed what it replayed, which filled the disk within a second, before any copy. The log goes only once all of it is flushed.
- Each partition has runs in many shared files, and a file goes only with its last run. So a copy or a merge first takes room, and gives it back only once most partitions have had theirs. In the emulator, a node with 18.5 MB of live runs had 25.7 MB of files for that reason.

**Not enough.** Keeping room to empty the sparsest file, since the first cause leaves none.

**Left to try.** A file of its own for each run of over a megabyte, and no flush on a former that lacks the room for all. Or let a former delete a state that two whole members have overtaken, which changes what `recover` can find.

**Test.** `checks/bugs/store/dropped-node-stays-full-after-a-partial-delete` is expected to fail.
