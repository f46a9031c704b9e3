# Under managers of e2c9c0e7, a stand-in passed for a second copy

**Found by** a tester on real processes, with new nodes, old managers and `min_copies = 2` (`checks/bugs/operator/two-copies-count-a-stand-in-under-an-old-leader`). Losing the primary's disk lost 100 of 100 writes.

**Cause.** Those managers do not tell the nodes `min_copies`, and a node took their silence for 1.

**Fix.** A node goes on beside a stand-in only once it has been told that one copy is allowed.

**Cost.** While such a manager leads, a partition that needs a stand-in waits for the whole copy, also with `min_copies = 1`. Upgrading the managers first avoids that.

**Test.** Only that script, since it needs the earlier release's managers.
