# An heir and its stand-in shared a machine

**Found by** exploration, seed 31607418 (`regressions/stand-in-on-the-same-machine.toml`), as a breach of P4. It needs nodes with several loops.

**Cause.** A stand-in is never named on the last member's machine. But the last member can change: an heir was admitted that was another loop of the stand-in's machine.
The pair counted as two disks, against R7. That machine then failed, and two intact formers could not go on, since the pair might have committed more.

**Fix.** Such a stand-in is replaced, as a lost one is. Refusing the heir instead would leave the partition unavailable when it is the only one in reach.

**The kind.** A rule that was checked when a role was given, and not when the other party changed. The checkers count loops, not machines, so they saw only the outage.

**The same for members.** A former could be recalled beside its sibling. The partition then counted as whole with three members on two machines, and never took the third machine back.
No commit was on one machine. One rule now covers it (`Siblings`): of a machine's loops, the primary comes first, then a member with the state, then one without. Any other is
dismissed if it is a member, and is not recalled. That also mends configurations that are already stored.

**Test.** `StandInTest.aFormerDoesNotRejoinBesideAnotherLoopOfItsMachine`.
