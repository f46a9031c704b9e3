# The oracle of `recover` trusted a reset that a crash had undone

**Found by** exploration. Seed 9900007272 on `b67fd571`: "a dry run keeps all through entry 0, although live disks hold all through 1083".

**Cause.** The dry run was right. Node 0 had a log from entry 419 and no state. An empty recovery reset that log to entry 0, and the node lost power 17 ms later, before the sync. It came back with the old log, as its next `Opened` shows, and logged through 1,083 as a stand-in without ever applying an entry. The oracle still believed that this log began at 0, and so was a whole history.

**Fix.** `Salvage` remembers where a log without a state began, until the reset is seen synced. A starting node that finds entries beyond an unsynced reset gets the old beginning back.

**Test.** `CheckersTest.aLogWithoutAStateIsOwedOnlyIfItsResetOutlivedTheCrash`, which also shows that a reset that lasted is still owed.
