# A rebuild that worked is reported as needless

**Found by** the audit's `managers_lose_their_disks`, on a machine with several times more work than cores. All three managers had lost their disks. `rebuild-managers --yes` rebuilt them, and some seconds later exited with 1: "the managers have a leader, and need no rebuilding". The audit therefore never ran the `recover` that the partitions waited for.

**Cause.** The command repeats its order until it is done, and an order has no id. The coordinator tells the outcome only once, and only to a repeat that comes soon after the last. Any other repeat is a new order, which is rightly refused. The logs do not show whether this one came late, came twice, or went to another manager.

**Not fixed.** An order needs an id, under which the new group keeps its outcome. No write is at stake, and `status` names the wait.

**Test.** `RebuildTroublesTest.aCommandThatWasHeldUpHearsThatItsRebuildWorked`, expected to fail.
