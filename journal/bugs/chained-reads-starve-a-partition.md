# One pipeline's reads shut a partition's other writers out

**Found by** a tester of the clients, with no fault. A connection pipelined 3,000 small writes and lists on an inbox of 1 MB. Half of them timed out, and others' writes to that partition waited 30 s. 6434e623 does the same.

**Cause.** Lists had lately returned little, so all of them joined the chain before the first result showed their size. Each was then logged with 1 MB.

**Fix.** At most 128 reads are open in a chain. Later ones are judged by the results of those.

**Cost.** A pipeline that mixes reads with writes on one key needs a sync for every 128 reads. Not timed.

**Test.** `KeyQueueTest`.

## Many keys

A second tester showed that the limit was for each key: 24 keys with reads of 1 MB still kept other writers waiting for 30 s.

**Fix.** A connection may have 128 reads open in chains whose method has not yet returned on their key. Further ones wait for their key and go alone, unlogged, which shows their size. A key that has returned much chains no more of them.
On real processes, with 1,680 such lists among as many appends, another writer's longest wait fell from 17 s to 2.7 s, and failed commands from 1,502 to 0. One run each, on three shared cores.

**What failed.** A draft that limited all of a connection's chained reads hung. Here no key waits for another, so none has to be woken. A plain limit would also have cost small reads on many keys a sync each.

**Cost.** Up to two more syncs at the first read of each key in a long mixed pipeline. Not timed.

**Still open.** Reads that are small at first and then large are chained, 128 on each key. Only the primary could stop that, and it cannot leave a result out of the log: after a failover the read would run again behind later writes.

**Test.** `ChainedReadsTest`, where `fewAreLoggedThatGrowLargeInTheMiddleOfAPipeline` is expected to fail.
