# `restore --give-up` emptied the last copy after a switch to another standby

**Found by** a tester, on real processes. A source handed over to one of its two standbys, and both it and that successor were lost. On the other standby the command exited with 0, and emptied 100 of 100 keys.

**Cause.** [The guard](give-up-empties-the-only-copy.md) took the news of a successor for proof that it still exists.

**Fix.** The successor's managers must answer. An answer from the source is not enough, since that has stopped for good.

**Cost.** If the successor has handed over in turn and is gone, the standby's directories must be erased by hand.

**Left.** The successor's nodes are not asked.

**Tests.** `StandbyTest.oneThatWasLeftBehindIsEmptiedOnlyWhileTheSuccessorAnswers` and `checks/bugs/standby/give-up-empties-the-last-copy-after-a-switch`.
