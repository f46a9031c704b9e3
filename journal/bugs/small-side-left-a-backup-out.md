# The small side of a split left a backup out

**Seen** in the audit's `lasting_misled_leader` with streams: two of them waited 17.5 s, until the cut ended. No release leaves backups out.

**Cause.** The leading manager and two members were cut off, and the other managers still heard the leader. The primary found its third member late, and proposed the members without it. The leader could not learn that this was committed, but its successor did. The stream's only members were then on the small side, and the node that everyone could reach was a mere learner.
Complaints and drops had long waited until a majority of the managers answered the node. The proposal that leaves a backup out went past that rule.

**Fix.** `PendingRequests` holds that proposal back too, and pings the followers. That costs one round trip to the quicker of them.

**Test.** `DeafLeaderTest.norCanTheyLeaveItOutOfAStream`, which waited for good with each of its three timings.
