# Restarts kept erased bytes on the disks

**Found by** a tester of release 0.7, on real processes.

**How it showed.** With `log_age = 60s` and a roll every 20 s, an erased text was still in the logs after three minutes.

**Cause.** The log's sweeps and the stores' purges each counted their periods from the node's start.

**Fix.** `StoredDeadline` keeps each period in a small file, and a round that a restart has cut short is taken up again. The disk store needs it only for an age under a day, since its runs are dated by the hour. [The options](../stored-deadlines.md) include a first fix, which [lost restore points](early-sweep-leaves-an-archive-gap.md).

**Cost.** Six writes of 30 bytes in each period, for the log and for the store. Nothing on the write path.

**Tests.** `ErasureTest.restartsDoNotPutThatOff`, which searches compressed blocks too, and `SegmentExpiryTest.restartsEveryFewMinutesPutNothingOff`.
