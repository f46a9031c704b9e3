# A node that restarted alone trusted its wrong clock

**Found by** asking what a checker of true time would have to excuse. A story then showed it: a partition's last member restarted with a clock two days fast, and fired tomorrow's timers.

**Cause.** Only nodes' clocks counted, and it heard none.

**Fix.** Until such a node hears a peer, or the two agree once, the leading manager's clock is its second. Timers are set by the later and fire by the earlier, with an alarm. A manager has no vote beside peers, since it may share a machine with a node, whose one wrong clock would then count twice.

**The checkers** had judged timers and expiry only by the cluster's own stamps. `TrueTime` now judges them by the world's clock, to the millisecond, unless the clocks of several servers have jumped. It allows for drift, and for the steps under a second that the cluster follows. Exploration also draws one wrong clock that lasts through a restart.

**Cost.** A field in two of the leader's messages. With one replica, a manager's wrong clock makes timers late. A slow lone node still dates writes by its own clock until it has given up on its peers.

**Test.** `OneTimeTest.theLastNodeDoesNotTrustTheClockThatItRestartsWith`.

**Still open.** In `flows/fast-manager-sets-a-lone-nodes-time`, a fast manager makes a lone node's timers late, and they stay late. The node cannot tell that from being slow itself. Ignoring a manager that is ahead was tried: the test above then fired a timer a day early. Early timers delete data, so the rule stays. A mend would have to date such timers again when the dispute ends.
