# A node with a new disk led partitions that it could not run

**Found by** a tester, on real processes. After a failed upgrade, 31 of 120 keys could not be read, with a clean `status`.

**Cause.** The node had only the version whose `load` fails, and nobody knew.

**Fix.** Nodes report each partition that the enabled version could not load, and whether they can run it otherwise. The managers move the role from one that cannot, and do not balance it back. Its calls wait up to 5 s for that. `status` names the partitions.

If the node had only yielded, the balancer would have given the role back at once.

**Test.** `HeldBackHeapTest`.

**Cost.** A report has one more field.
