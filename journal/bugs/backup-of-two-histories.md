# A `recover` spliced a backup, or let an empty one replace the only copy

**Found by** a tester of the operator's tools, who forced a recovery while `backup --archive` was saving. The second case was that tester's lead.

**Cause.** After a recovery, indexes are used again. The command asked for a copy "at or after" an index, put archived entries on it by index, and replaced the old backup whatever it held. It looked at the archiver's failure only after that.

**Fix.** A primary now answers whether its history passes through a position (`LogMessage.Trace`). Where its log no longer reaches that far, it says yes only if no recovery or doubted takeover came since.

- `Predecessor` asks that of the old backup's last entries, and keeps the old backup otherwise.
- `Saver` asks it of the planned position and of each copy, also when resuming. It asks the node, so the managers need not be up when a backup ends.
- `ArchivedTerms` compares the archive's terms with each saved position, before the backup is published and as entries arrive later. An archive that breaks off before that is decided is left out, and the command exits with 1.
- A backup that was already spliced is restored without the other history's entries, and `restore` exits with 1 and names the partitions.

**Cost.** After a recovery that lost entries, backups into the old directory fail until the operator moves it. A backup first reads the old archive, and asks each primary three or four more questions.

**Tests.** `BackupHistoryTest.aRecoveredClusterNeitherReplacesNorFinishesABackupOfWhatItLost`, and the last two of `ArchiveCutTest`.
