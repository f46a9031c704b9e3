# Restarts kept erased bytes on the disks

**Found by** a tester of release 0.7, on real processes.

**How it showed.** With `log_age = 60s` and a roll every 20 s, an erased text was still in the logs after three minutes.

**Cause.** The log's sweeps and the stores' purges each counted their periods from the node's start.

**Fix.** A start takes its files to be overdue. After a hundredth of `log_age`, and at least a second, it purges the store and closes the log's files, which go after as long again.

A stored deadline would have needed a new format in the log and in both stores. It would also have to store how far each round of checkpoints and merges had come, or repeat that round after a start, which is what happens now.

**Cost.** One more round of checkpoints 14 minutes after each start, and one more purge. A node that never runs for half an hour still keeps the bytes.

**Test.** `ErasureTest.restartsDoNotPutThatOff`, which searches compressed blocks too.
