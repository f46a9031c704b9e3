# The checkers counted on a state that a recovery had given up

**Found by** exploration: seed 10500003579 of 3f522fce, as a miss of the 15 s on healthy hardware.

**How it showed.** After a `recover`, the disk of the only whole copy hung for good while a stand-in fetched the state. The checkers held that the stand-in could lead.

**Cause.** The stand-in had restarted just after the recovery, and applied its old history again. That reached further than the new log's start, so `Copies` took it for the new history's state. The product was right to wait.

**Fix.** When a copy that was given up begins its log anew, the state from before does not count.

**Test.** `OpenSeedsTest.aStateThatARecoveryGaveUpIsNotCountedOnAfterARestart`.
