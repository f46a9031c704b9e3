# A watcher knew only a partition's former backups

**Found by** a tester, once. A client that only watched went silent after all nodes had moved, it was cut from the managers and one node, and another node died. That breaks E3.

**Cause.** A watcher learnt a route only when it doubted its primary. In the emulator, the partition had moved from nodes 0, 1 and 2 to 3, 4 and 5, but the client's route still named 3 with the backups 1 and 2. Once 3 had died, `Navigator` asked only those two, which were gone, and the managers.

**Fix.** A client asks each primary that takes its watch for the route. The primary names the partition in its next `Pulse` when it gets a new backup, and the client then asks again. No message is new.

**Not chosen.** Asking any known node, as `Searches` does for messages. This client had never heard of 4 and 5.

**Cost.** One question for each watched partition and primary, and a read and a question for each new backup.

**Test.** `DetoursTest.soDoesOneThatBeganBeforeAllNodesWereReplaced`.
