# One bad block erased all of a partition's rows

**Found by** a tester of disks, on real processes.

**How it showed.** With the other two nodes lost, one read met a bit that was wrong for a while. The node deleted the partition's 25 MB, and `recover` could only start it empty.

**Cause.** A damaged state of the disk store was erased at once, before its copy had come and whether or not one could.

**Fix.** It is no longer used, but stays stored until a copy has replaced it. A restart finds it again, so `recover` can go on from it.

**Cost.** The old rows take room while the copy arrives. If the block stays bad, the rows in it cannot be read, and there is no tool that saves the others.

**Test.** `StoreFaultsTest.aBadBlockInTheLastCopyErasesNothing`.
