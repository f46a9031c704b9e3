# A slow `save` held up every partition after a restart

**Found by** a tester of services, on real processes. It came from [the check of a loaded state](list-order-escapes-the-digest.md).

**How it showed.** `save` took 400 ms. After a restart of all nodes, none of 48 partitions served within 15 s. 6434e623 served them all by then.

**Cause.** The save that follows a load ran within that load, on the worker that all partitions share, where the watchdog cannot set it aside.

**Fix.** It is the first job of the partition's pass (`LoadCheck`). The state does it at its first use in any case, since a copy is checkpointed before its pass begins, and that checkpoint must not hold [a reversed queue](load-reverses-a-queue.md).

**Tests.** `LoadedOrderTest.theLoadItselfSavesNothing` and `soHasTheCheckpointThatIsMadeOfACopyAtOnce`.

**Ended** by [one write path](../one-write-path.md). A restart now runs no write again, and only a primary loads a state.
