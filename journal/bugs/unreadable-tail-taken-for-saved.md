# A tail that could not be read counted as saved, and was dropped

**Found by** reading the code, and confirmed in the emulator: a written-off node returned with a bad sector under its last entries, wrote a `kept-entries` file without them, raised the alarm that they were kept, and cut them from its log.

**Cause.** `KeptTails` took an empty read for the end of the log. It also remembered a saved tail by its end alone, so a longer tail with the same end counted as saved, and a later boot could write a shorter one over the same file.

**Fix.** A tail is saved only once every entry through its end has been read from an unchanged log. Otherwise nothing is dropped, the node warns once, and it tries again when it is next asked. A tail and its file are named by both ends.

**Twins.** None. Every other reader of the log asks again or gives up on an empty answer. The readers of files get fewer bytes only at a file's end, and check a length or a checksum.

**Cost.** While the sector stays bad, the node does not rejoin that partition.

**Test.** `OldDiskTest.aTailThatCannotBeReadDoesNotCountAsSaved`. A first story had acknowledged writes in the tail, but the next batch stores their commit point, and then the whole copy is kept anyway.
