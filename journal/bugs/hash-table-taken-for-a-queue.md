# A hash table that was saved as a list stopped every replica

**Found by** a tester of the fixes, on real processes. It came from [the check of list order](list-order-escapes-the-digest.md).

**How it showed.** A correct service kept `HashMap<user, List<text>>` and saved flat rows. After a restart, 2 of 48 partitions stopped on all replicas.

**Cause.** The probe took four items that come out backwards for a queue. But the rows of one key move together, so two keys in one bucket were enough. Worse, a service that numbers each key's rows makes another content of the reversed list, and was blamed at any change of hash order: 48 of 48 partitions stopped. Two more twins were found by reading: short lists with the same two keys added up to "sure", and keys such as multiples of 16 always share a bucket.

**Fix.** A list that comes out backwards is probed again with made-up items (`Disguise`), which land in other buckets. A replica stops only if those come out backwards too, one list has four items, and loading keeps or exactly reverses the order. Anything between is a doubt. A list that cannot be loaded backwards is judged by its content alone. Calling that a doubt, which I tried first, would have raised a false alarm at each failover.

**Cost.** Up to 16 more loads, only when an order differs and looks like a queue's. A wrong order that only several short lists would show is now a doubt: the partition prefers another replica, or goes on with an alarm. One in a list that cannot be loaded backwards goes unseen, as it did in 6434e623.

**Test.** `LoadedOrderTest`.

## It came back, so the guess lost its power

**Found by** a tester of the fixes. A key that is derived from the row (a minute, a day) or is a constant survived the disguise. Two such keys in one bucket stopped all three replicas at a clean restart, until `resume`.

**Cause.** A guess could make a `Stop.Differs`, which only an operator ends. No probe can be proof: a table with a constant `hashCode` that is filled with `computeIfAbsent` loads and saves exactly as a queue that loads backwards.

**Fix.** An order now makes a doubt at most. No replica stops for it while the term lasts. At the term's end it gives way to one without a doubt, and if there is none the partition goes on by itself. The probe's "sure" only adds an alarm at once. To make false alarms rarer, the probe also loads shuffled rows, which a table groups by key, and disguises a number's higher bytes too.

| Option | Verdict |
|---|---|
| Only a better probe | The next kind of key would stop a partition again. |
| Stop at once, but as a doubt | A right service's backups would be copied again and again. |

**Cost.** A `load` that really reverses a queue is served in the wrong order, with alarms, once no right replica is left, or when a primary goes back to its checkpoint within its term. The order of a `LinkedHashMap` of lists that is saved as flat rows is no longer compared; the results of writes still are. A table with one row for each of a few keys in one bucket can still raise a false alarm, and cost a copy at a failover. Up to 16 more loads in a probe.

**Tests.** `HeapOrderTest.aHashTableThatPassesForAQueueIsServedWithoutAnOperator` and `LoadedOrderTest.soIsOneWhoseKeysAreDerivedFromItsRows`. `copiesThatLoadAQueueBackwardsDoNotServe` demanded the very stop that the first of these forbids, so two tests replace it: such a copy gives way to a right replica, and without one there is an alarm.

[A later fix](load-reverses-a-queue.md) turns such a queue back, and replaces those tests and the disguise.
