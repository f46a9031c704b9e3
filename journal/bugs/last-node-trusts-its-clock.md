# A node that restarted alone trusted its wrong clock

**Found by** asking what a checker of true time would have to excuse. A story then showed it: a partition's last member restarted with a clock two days fast, and fired tomorrow's timers.

**Cause.** Only nodes' clocks counted, and it heard none.

**Fix.** Until such a node hears a peer, or the two agree once, the leading manager's clock is its second. Timers are set by the later and fire by the earlier, with an alarm. A manager has no vote beside peers, since it may share a machine with a node, whose one wrong clock would then count twice.

**The checkers** had judged timers and expiry only by the cluster's own stamps. `TrueTime` now judges them by the world's clock, to the millisecond, unless the clocks of several servers have jumped. It allows for drift, and for the steps under a second that the cluster follows. Exploration also draws one wrong clock that lasts through a restart.

**Cost.** A field in two of the leader's messages. With one replica, a manager's wrong clock makes timers late.

**Test.** `OneTimeTest.theLastNodeDoesNotTrustTheClockThatItRestartsWith`.

**Later.** This let [a fast manager set a lone node's time](fast-manager-sets-a-lone-nodes-time.md).
