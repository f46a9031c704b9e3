# A held-up `rebuild-managers` failed though its rebuild had worked

**Found by** a review of [a rebuild that was reported as needless](rebuild-reported-as-needless.md), in the emulator.

**Cause.** The command repeats its order until it hears the outcome. A repeat that came 5 s late was taken for a new order, and refused with "the managers have a leader".

**Fix.** Each command draws an id, and the new group stores the ids that asked for it. A led manager answers those with success, also after a restart.

**What failed.** Keeping the outcome for longer, since the repeat can reach another manager. Answering "done" for a while after any rebuild would be wrong if the managers were lost again.

**Cost.** A last field in the order and in the managers' batches, which earlier builds pass over. The late answer does not count the partitions that wait, and points to `status`.

**Test.** `RebuildTroublesTest.aCommandThatWasHeldUpHearsThatItsRebuildWorked`. It used to repeat the order as a new command, which now must be refused.
