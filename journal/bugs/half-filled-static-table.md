# Calls answered from a table that a stopped call had half filled

**Found by** a tester of services, on real processes.

**Showed as** a price of 0 in place of 1999, after a call that filled a static table had run out of time.

**Cause.** The node replaced the stopped call's instance, and went on with its classes.

**Fix.** [Such classes serve no further call](../stopped-calls.md).

**Tests.** `StoppedCallTest`, and in `checks/bugs/upgrades` `overrun-leaves-a-static-table-half-filled`, `waiters-answer-from-a-half-filled-table` and `bad-method-restarts-nodes-for-ever`.
