# Overloaded clients kept everyone else waiting after a failure

**Found by** `checks/bench/busy-kill`. A light client waited up to 1.9 s for a killed node's partitions.

**Cause.** The survivors worked oldest first, and a client with a backlog always brought older calls.

**Fix.** If clients had backlogs before the failure, light callers and configurations go first. [Another entry](../death-under-overload.md) has the options.

**Test.** `DeathUnderOverloadTest`.
