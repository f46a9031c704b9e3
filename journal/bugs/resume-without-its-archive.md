# `backup --resume` failed for good once its archive was deleted

**Found by** a tester's lead. With the whole directory gone it made a new backup, as the manual says. With only the archive gone, each start by the supervisor exited with 2.

**Cause.** Whether there was an archive to go on with was read from the manifest alone.

**Fix.** The file must be there too. Otherwise a new backup is made, under the usual rules for replacing one. A damaged archive, or one without its end, is still refused, since it may hold the only copy of a write.

**Test.** `BackupClaimsTest.aResumedOneStartsOverIfItsArchiveOrItsDirectoryIsGone`, seen to fail without the fix.
