# One pipeline's reads shut a partition's other writers out

**Found by** a tester of the clients, with no fault. A connection pipelined 3,000 small writes and lists on an inbox of 1 MB. Half of them timed out, and others' writes to that partition waited 30 s. 6434e623 does the same.

**Cause.** Lists had lately returned little, so all of them joined the chain before the first result showed their size. Each was then logged with 1 MB.

**Fix.** At most 128 reads are open in a chain. Later ones are judged by the results of those.

**Cost.** A pipeline that mixes reads with writes on one key needs a sync for every 128 reads. Not timed.

**Test.** `KeyQueueTest`.

**Still open.** A second tester showed that the limit is for each key: 24 keys with reads of 1 MB still kept other writers waiting for 30 s. A limit for each connection was drafted, but its test hung and it was not finished. It has no test yet.
