# Nodes crashed during a restore, and `replay` on a restored node

**Found by** a tester of the operator's tools, who ran `restore` twice while syncs were slow, and then replayed a restored node.

**Cause.** A partition answers the steps of a restore with how far it has come. `Dropped.is` decoded any answer as a service's result, and the stage `LOADING` begins with the byte that means "threw". A primary asks that of a slow read that was sent twice, and a replay of every write.

**Fix.** `Dropped.is` compares the first bytes with those of a dropped call, and decodes nothing, so no caller has to know whose answer it holds.

**Tests.** `StandingTest`, and `BackupHistoryTest.aRestoredNodeCanBeReplayed`.
