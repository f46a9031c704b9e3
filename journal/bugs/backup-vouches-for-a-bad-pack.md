# A backup vouched for a damaged or missing shared file

**Found by** a tester of release 0.7, on real processes. After one flipped bit or one lost pack, `backup` fetched those partitions again and exited with 0. `restore` refused the result.

**Cause.** The writer and the reader found states by different rules. An idle partition's new copy has the checksum that the pack lists for the bad one, and the reader preferred the pack. It also demanded packs from which it used nothing.

**Fix.** `Packs.fileOf` is the one rule. Of several places it takes an intact one, and it misses a pack only for a state that is nowhere else. The writer asks it for every state before it commits. The format is the same, so the reader also takes the backups that release 0.7 left in that state.

**Cost.** A backup reads the list of each of its packs once more.

**Test.** `DamagedBackupTest.eachFileInTurn`.
