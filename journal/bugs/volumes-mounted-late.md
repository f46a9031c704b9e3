# Nodes that once started before their volumes were mounted never served again

**Found by** a tester of the hosts, on real processes. Every disk was back intact, and `status` advised a `recover` that would have started the partitions empty.

**Cause.** A start with another disk makes a member lost, and the return of its own disk counted as one more replacement.

**Fix.** The managers keep the last record and mark of a replaced disk, and note the members that were lost only that way. Its right to a place ends with the first configuration that allows a commit.
A noted member whose disk returns is judged as at any restart, and gets its place back in a new term. `status` and the dry run of `recover` say to mount the volume.

The member that was replaced first is no member again if the other two could still commit. It is [heard](reinstated-image-leads.md), and catches up as a learner.

**Test.** `LateMountTest`.
