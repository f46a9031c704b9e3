# A returning zone passed the managers' lead round

**Seen** on 48 real machines, as a zone's cut ended. The lead was handed on three times in 1.3 s. A new leader acted on the returning nodes' old complaints, at one point only 23 of 48 nodes counted as up,
and over a thousand partitions took a stand-in. A returning rack moved the lead once.

**Cause.** A node's connections come back one by one, each at its next dial. So for a second it reaches a follower and not the leader, which is how a [deaf leader](../deaf-leader.md) shows, and 100 ms of that sufficed.
The emulator does the same in four of six tries. Its tests of zones counted copies and waits, but not elections.

**Fix.** The word of a node that the managers have given up counts only after 2.5 s, and as long after the follower itself has found a leader. Its roles have moved already, so a write waits for it only if it has the last copy.

The story that was meant to show the wrong verdicts showed others. The returning nodes were made learners before their peers had dialled them again, and were given up once more when a probe took over 15 ms. A node that is just back now gets the 120 ms of a lone complaint.
We first discounted complaints *by* such nodes. That changed nothing there, and a new leader would not know who they are. So an election for another reason at that moment can still act on old complaints.

**Tests.** `ZonesTest.aZoneThatComesBackMovesNoLeadership` and `aZoneThatComesBackIsNotGivenUpAgain`.
