# A hash table that was saved as a list stopped every replica

**Found by** a tester of the fixes, on real processes. It came from [the check of list order](list-order-escapes-the-digest.md).

**How it showed.** A correct service kept `HashMap<user, List<text>>` and saved flat rows. After a restart, 2 of 48 partitions stopped on all replicas.

**Cause.** The probe took four items that come out backwards for a queue. But the rows of one key move together, so two keys in one bucket were enough. Worse, a service that numbers each key's rows makes another content of the reversed list, and was blamed at any change of hash order: 48 of 48 partitions stopped. Two more twins were found by reading: short lists with the same two keys added up to "sure", and keys such as multiples of 16 always share a bucket.

**Fix.** A list that comes out backwards is probed again with made-up items (`Disguise`), which land in other buckets. A replica stops only if those come out backwards too, one list has four items, and loading keeps or exactly reverses the order. Anything between is a doubt. A list that cannot be loaded backwards is judged by its content alone. Calling that a doubt, which I tried first, would have raised a false alarm at each failover.

**Cost.** Up to 16 more loads, only when an order differs and looks like a queue's. A wrong order that only several short lists would show is now a doubt: the partition prefers another replica, or goes on with an alarm. One in a list that cannot be loaded backwards goes unseen, as it did in 6434e623.

**Test.** `LoadedOrderTest`.
