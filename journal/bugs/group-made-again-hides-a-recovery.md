# A consumer group that was created again hid a recovery

**Found by** a review of the code.

**How it showed.** In the emulator, `recover` emptied four of eight partitions, among them that of the group's name. A worker then created the group, as it does at each start. With `$` the group passed over those partitions' events since the recovery, and nobody was told. With `0` it was told of only one of the four. A Java consumer that was running ended without a word, unless its program watched `ended()`.

**Cause.** A creation learned that the group had existed only by writing its rows, and the new rows already counted the recovery as known.

**Fix.** No new row [counts a recovery as known](switch-hides-a-recovery-from-a-group.md). A Java consumer logs an error when its group is gone.

**Not chosen.** Starting at the oldest event in spite of `$`: two workers that create a new group at once look the same, and would get a day of old events. Letting consumers put the group back: they could undo a `destroy` that is under way.

**Tests.** `ConsumersAfterARecoveryTest.aGroupThatIsCreatedAgainIsToldThatItsHomeWasEmptied` and `ConsumersTest.javaSetsAsideWhatKeepsFailingAndAnOperatorRetriesIt`.
