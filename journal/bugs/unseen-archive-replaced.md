# An archive that could not be looked at was replaced as a missing one

**Found by** going through every place that deletes or truncates, and asking what proves that it may.

**Cause.** `Files.exists` also says no on an I/O error. The next backup then took the archive for missing, did not compare its end with the cluster's history, and deleted it.

**Fix.** Only "no such file" counts as missing. Any other failure stops the command before it changes anything.

**Also.** The old backup was compared before the new one's positions were asked for, so a `recover` between the two went unseen. The comparison now comes second. That order has no test, as the gap cannot be hit from outside.
At first the reading of the old archive moved too. A tester showed that the nodes then dropped what the new archive needed while 1.2 GB were read. Only the questions come second now.
The tester's script shows that; the repository has no test of it, since it takes a slow disk and a long archive.

**Two more, on a node's disk.** A stored state from before its log's base was erased at the start, though a later one may have been lost and no other node may have any. It is now shelved: nothing serves it, a copy replaces it, and `recover` can go back to it.
A file of checkpoints whose head was damaged in both halves was deleted as one that was never finished. Those had a head of zeros, which damage can make too. Keeping all such files would leak one at each crash during a save.
So a save now begins with an empty head that has its owner and checksum, as a spare's has. A file with any other head that lists nothing is set aside, which includes one whose first write was torn.

**Left as it is.** No command reads what is set aside, and `recover` cannot use the tables of a store whose `MANIFEST` was cut: RocksDB's Java interface has no repair, and tables merged by hand would be a state that no position names.

**Tests.** `BackupHistoryTest.anArchiveThatCannotBeLookedAtIsNotReplacedAsAMissingOne`, `ShelvingTest.aStateFromBeforeItsLogIsNotServedButCanBeRecovered` and `ManyCheckpointsTest`.
