# A copy that could not succeed was retried on one node for ever

**Found by** two testers, on real processes. One of the operator's tools left a node 2 MB of disk, and one of the core let a node take connections but dial none. Copies that were given to it never ended, beside nodes that could have taken them. Partitions stayed with two copies, or with one whole one, and `status` showed only "0 of 6 MB".

**Cause.** A learner was kept as long as its node was up. Its log went on in a segment that it had, so nobody complained. The receiver retried without telling the managers.

**Fix.** A receiver reports a copy as stuck when it has failed for 20 s to be greeted by a source or to store it, and has come no further. The managers then give it to another node, if there is one. A stand-in stays a member until two others can do without it. `status` names the node.

**Tried first.** Only the loop was passed over. A tester of that fix saw the copy go round the eight loops of one machine. Now the machine is.

**Not chosen.** The managers could watch the bytes alone. But a copy also stands still while it waits its turn, or while a large state is frozen or flushed, and another node would fare no better.

**Cost.** A node's report has one more flag for each copy.

**Test.** `StuckCopyTest`.
