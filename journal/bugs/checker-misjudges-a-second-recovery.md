# The checkers misjudge a second recovery

**Found by** exploration: seed 9700019404 on 57424061 (answers fit no order), and seed 2981 of `learner-let-go-before-a-dry-run` (a write applied twice). The product was right in both.

**Causes.** A write that a given-up branch had answered, and that the surviving one ran again, has no answer that can be judged. A second fork forgot that. And the emulated operator, who must not go back to a given-up history, did so for one that had begun between two recoveries which shared a fork.

**Fix.** `AcceptedLosses` keeps such a write's answer in doubt, and goes by a fork's last recovery.

**Tests.** `CheckersTest.aSecondRecoveryDoesNotVouchForAnAnswerThatTheFirstGaveUp`, and that scenario in `OpenFindsTest`.
