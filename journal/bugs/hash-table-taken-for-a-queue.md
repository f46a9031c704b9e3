# A hash table that was saved as a list stopped every replica

**Found by** a tester of the fixes, on real processes. It came from [the check of list order](list-order-escapes-the-digest.md).

**How it showed.** A correct service kept `HashMap<user, List<text>>` and saved flat rows. After a restart, 2 of 48 partitions stopped on all replicas.

**Cause.** The probe took four items that come out backwards for a queue. But the rows of one key move together, so two keys in one bucket were enough. Three twins were found by reading: short lists with the same two keys added up to "sure", keys such as multiples of 16 always share a bucket, and a `load` that needs each key's rows in order failed at the reversed list and was blamed too.

**Fix.** A list that comes out backwards is probed again with made-up items (`Disguise`), which land in other buckets. A replica stops only if those come out backwards too, one list has four items, and loading keeps or exactly reverses the order. Anything between is a doubt.

**Cost.** Up to 16 more loads, only when an order differs and looks like a queue's. A wrong order that only a failing `load` or several short lists would show is now a doubt: the partition prefers another replica, or goes on with an alarm. That alarm can be false.

**Test.** `LoadedOrderTest`.
