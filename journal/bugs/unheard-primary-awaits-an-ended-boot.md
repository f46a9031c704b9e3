# A primary that was cut from the managers waited for a boot that had ended

**Found by** exploration: seed 980023998. A primary was cut from the managers, and a backup was then killed and restarted twice. The partition served nothing until the cut healed.

**Cause.** After the first restart the primary proposed the backup's new boot as a member. Commits wait for a proposed boot until the managers answer, since the proposal may have been accepted. The second restart ended that boot. The managers saw a configuration that could commit, led by a primary that its peers vouched for, and so did nothing.

**Twin.** A learner that has been proposed, and then restarts once.

**Fix.** The managers replace a primary that has owed them an answer for 5 s, if a member has restarted or the partition has a learner. They cannot see the proposal, so they go by its occasion. Safety does not rest on the choice of a primary.

**Tried first.** A story with one restart, by kill or by loss of power, passed: the proposed boot is then still there to ack.

**Cost.** Such a primary also loses its role after a single restart, when it could have served on. That is one ordinary failover.

**Test.** `UnheardProposalTest`. Five of its six cases fail without the fix, and the sixth shows that a primary with nothing to propose stays.
