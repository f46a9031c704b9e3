# A node with a conflicting copy could not stand in

**Found by** a review, in the emulator.

**How it showed.** Three nodes keep a history that a rebuild missed and a `recover` went on without. When the partition's backups died, it went on alone beside them.

**Cause.** A node holds one history of a partition, and kept this one so that an operator could go back to it.

**Fix.** When a recovered partition has no other stand-in, the managers ask those nodes what they hold. If two machines have that history, one that has no more than the other sets it aside in a `given-up-N` file and stands in.

**What stays.** The last machine with such a history does not stand in. That would trade acknowledged writes which can still be served for a second copy of new ones.

**What failed.** We let that last machine set its copy aside too. It then stood in, but no node reads a `given-up-N` file, so `recover` could no longer go back to those writes, and `status` stopped naming them. `anOperatorCanGoBackToTheLastConflictingCopyAfterThat` fails with that change. To have both, a node needs two states of one partition, or a way to serve such a file. We built neither.

**Test.** `RebuildMemoryTest.oneOfSeveralNodesWithAConflictingCopyStandsIn`. `aNodeWithAConflictingCopyStandsIn` has only one, and is marked.
