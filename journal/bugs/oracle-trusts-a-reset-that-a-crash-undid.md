# The oracle of `recover` trusted a reset that a crash had undone

**Found by** exploration. Seed 9900007272 on `b67fd571`: "a dry run keeps all through entry 0, although live disks hold all through 1083".

**Cause.** The dry run was right. Node 0 had a log from entry 419 and no state. An empty recovery reset that log to entry 0, and the node lost power 17 ms later, before the sync. It came back with the old log, as its next `Opened` shows, and logged through 1,083 as a stand-in without ever applying an entry. The oracle still believed that this log began at 0, and so was a whole history.

**Fix.** `Salvage` remembers where a log without a state began, until the reset is seen synced. A starting node that finds entries beyond an unsynced reset gets the old beginning back.

**Test.** `CheckersTest.aLogWithoutAStateIsOwedOnlyIfItsResetOutlivedTheCrash`, which also shows that a reset that lasted is still owed.

## Two more errors of the same oracle

| Seed | What the trace showed | Change |
|---|---|---|
| 10100006813 | The holder answered, but nothing of it reached the leader for 5 s. Its connection was waiting to retransmit after a fault that had ended. The dry run named it as silent. | A node is in touch only while no retransmission is waited for. |
| 10100008718 | A stand-in's log began before an earlier recovery's fork. The only states had applied given-up writes beyond it. | Such a state is owed as far as it shares the history, and leads into no other log (`CheckersTest`). |

In the second, a checkpoint from before the fork may still have been on a disk. `recover` does not go back to checkpoints, and sets the stand-in's log aside.
