# A question about the log threw on a node that was taking a copy

**Found by** exploration, seed 990101115. The node closed the connection. [Filling answers](archive-answers-of-one-entry.md) had just brought it in.

**Cause.** A node looked up the term of its commit point even when it had nothing to send. A log that was reset for a copy begins after the commit point that it knows.

**Fix.** An answer ends at the later of the commit point and the asker's position, which is known to be in the log.

**Test.** `ArchiveTest.aReplicaWhoseLogWasResetForACopyCanBeAskedAtItsBase`.
