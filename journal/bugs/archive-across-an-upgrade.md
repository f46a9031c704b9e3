# An archive that spanned an upgrade was restored onto the old version

**Found by** a tester of the operator's tools. The old version could not read some rows, and erased a new field from others.

**Cause.** The schema was saved once, before anything else. A plain or resumed backup that spans an upgrade had the same fault, as a second tester showed.

**Fix.** Nodes send the enabled schema with archived entries and after each copy. The manifest gets the newest of the copies', and the archive records each change. A restore demands the schema of the last write that it keeps, so going back to before a bad upgrade still works on the old version.

**Cost.** Backups have format 2. An archive of format 1 does not know of its upgrades.

**Test.** `BackupHistoryTest.anArchiveNeedsTheServiceThatWroteWhatIsRestored`.
