# A watcher knows only a partition's former backups (open)

**Found by** a tester, once. A client that only watched went silent after all nodes had moved, it was cut from the managers and one node, and another node died. That breaks E3.

**Cause.** A watcher learns a route only when it doubts its primary. In the emulator, the partition had moved from nodes 0, 1 and 2 to 3, 4 and 5, but the client's route still named 3 with the backups 1 and 2. Once 3 had died, `Navigator` asked only those two, which were gone, and the managers. It could have reached the new primary all along. With the former nodes left running, it caught up in all 18 runs.

**Fix to try.** Have the primary name a partition in its next `Pulse` when the members change, and the client then fetch the route. As a last resort, ask any known node, as `Searches` does for messages.

**Test.** `DetoursTest.soDoesOneThatBeganBeforeAllNodesWereReplaced` is expected to fail. A watcher that connects after the move gets through the same faults.
