# A heap replica with a queue in another order was not noticed

**Found by** the audit, and shown by a tester: a `load` that reversed its queue made "abcde" read "edcba" after two copies and a failover, with no alarm.

**Causes.** The digest left out the order within lists, since a service may save a hash table as one. And nothing looked at a state that had just been loaded,
so replicas that had all loaded it wrongly agreed with each other.

**Fix.** A sample also states a digest of the order for each list in the state's type (`Fingerprint`). Where only those differ, the replica asks the service
whether it keeps that order (`OrderProbe`), and is in doubt if it does ([it stopped, at first](hash-table-taken-for-a-queue.md)). Each loaded state is saved again and compared in the same way.

| Option | Verdict |
|---|---|
| Order always counts | False alarms without end for a hash table in a list, which the manual allowed. |
| Saving, loading and saving must give the same bytes | A `HashMap` that is filled with `merge` lists its collisions the other way round each time. |
| Probe at every sample, and need one digest only | It would run `load` on made-up states all the time. |
| Stop when a `load` changes the content | A `load` may tidy up, and all replicas of such a service would stop at a restart. It raises an alarm. |

Two items of a hash table share a bucket one time in 16, and then pass for a queue. So with fewer than four items the replica is only in doubt, as after a read that differed.

**Cost:** each load is followed by a save, and a sample's check grows by about 5 bytes for each list in the type.

**Left open then:** if the primary dies and every other replica is in doubt, the partition goes on from one, with an alarm. [Reads](read-of-a-dead-primary-contradicted.md) now leave less doubt.

**Tests:** `HeapOrderTest`. It replaces `listsInAnotherOrderRaiseNoAlarm`, whose "hash table" was a queue saved backwards.

**Ended** by [one write path](../one-write-path.md). Replicas now hold the same rows, so there is no digest to escape.
