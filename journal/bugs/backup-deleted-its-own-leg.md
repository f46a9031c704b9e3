# A backup deleted a file that its archive needed

**Found by** reading, before any release had it. `backup` reported success, and `restore` then said that a partition's file was missing. The backup before it was gone too.

**Cause.** An archive that falls behind a partition's log has that partition saved again, and only the archive names the new file. A backup that becomes complete deletes every file that its manifest does not name.
A service with an outbox is complete only once its archive has caught up, so any gap during the first saving was mended before that deletion. Large and busy clusters are the likeliest to have one.

**Fix.** The deletion spares what this command has saved again. `LongArchiveTest.whatIsSavedAgainBeforeTheBackupIsCompleteIsKept` guards it.

**Wrong guess.** The first two tests used the inbox, and passed. Without an outbox, a backup waits for its archive only if the partition's term has changed meanwhile.
