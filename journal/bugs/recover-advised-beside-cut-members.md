# `status` advised `recover` beside two intact copies

**Found** once on real processes, and then in the emulator: both backups are cut from the managers, and the primary returns empty. For 3 s, `status` said that
3 of 3 nodes were up, that no node had taken over, and to run `recover` if that lasted.

**Cause.** A node counts as up until the managers have judged its silence, or for as long as a peer vouches for it. The reason for a wait looked only at that verdict.

**Fix.** `status` names the nodes that count as up but do not answer, and says to mend the network. `recover` leaves their partitions out.
Once no peer vouches for them they look dead, and the dry run says to make sure that they are not only cut off.

**Test.** `WitnessTest.membersThatOnlyTheManagersCannotReachAreNotOfferedForRecovery`.
