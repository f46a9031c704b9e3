# A leader that was about to be cut off dropped the only holder on the large side

**Found by** the audit, and again by a tester on real processes in 3 of 3 tries. Two holders and the leading manager were cut from the third holder, the two also from the other managers, and 0.3 to 0.6 s later the leader too. The partition waited for the whole cut.

**Cause.** The leader still had its majority when the two complained, so it dropped the third. Once they know of that they may commit alone together, so no successor can undo it safely. The [earlier rule](../deaf-leader.md) covered only cuts that come at once.

**Fix.** The question is whether the complaining node reaches a majority, and not whether the leader does. Followers answer a new complaint. A node tells the leader of a silence, or proposes a drop for it, only when those answers make a majority with the leader, or after 5 s. In that time the leadership moves, since waiting nodes that reach a majority now outweigh those that do not. So the gap between the cuts no longer matters.

A refused connection and a stopped disk are reported at once, as no cut explains them.

**Tried first.** The node pinged the followers, and withheld its complaint from a new leader too. That took `chatter-delays-a-failover.toml` from 480 to 604 ms. Answers in place of pings gave 550, as the one follower left was needed for the failover's commits. So a leader was believed without them for its first 0.5 s, which left the old bug for a split that began in that moment. That exception is gone again, and the scenario takes 477 to 539 ms over eight seeds, where it took 429 to 475 over three.

**Cost.** A failover after a silence takes one more round trip, to a follower. Nodes that reach only the leader fail over 5 s later. And in the case above the third holder goes on with one copy after 8 s, even if the leader never loses its majority and the two could have gone on together.

**Tests.** `DeafLeaderTest.nodesThatReachOnlyTheLeaderCannotHaveOneDroppedThatReachesTheRest`, with gaps from 0.1 to 10 s, `norCanTheyJustAfterAnElection`, and `theirWordCountsInTheEndWhereNobodyElseHasOne`. On real processes the longest wait in the three tries was 9.3 s.
