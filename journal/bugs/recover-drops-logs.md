# `recover` dropped logs that live nodes held

**Found by** a tester of the operator's commands, on real processes (`recover-prefers-an-unacknowledged-tail`, `recover-drops-a-stand-ins-log` and `recover-after-rebuild-drops-a-members-log` in `checks/bugs/operator`).

**How it showed.** In each, 100 of 120 writes were lost, though a live stand-in had logged them and another node had the state before them.

**Cause.** The managers chose the longest copy first, and added a log only if it was a member's and held that copy's last entry.

**Fix.** `Continuation` works out for each state how far it reaches through every log that answered, matched by index and term as in a takeover. The furthest wins.

**Test.** `StandInsInTurnTest` and `RecoverySourcesTest`.
