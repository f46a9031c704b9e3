# `recover` missed the copy of a node that had just resumed

**Found by** exploration, once it judged dry runs by the disks.

**How it showed.** A replaced node came back from a pause or a cut with its whole copy. For 1.5 s a dry run still said EMPTY.

**Cause.** Such a node is named again only after it has asked to delete its copy, and only named nodes were asked.

**Fix.** If a node that some partition does not name has returned within 3 s, the command waits that out and asks anew.

**What is left.** The 3 s are a time limit and no proof. A node with over 2,000 such copies asks about them in batches, a second apart.

**Test.** `RecoverySourcesTest.aReplacedNodeThatHasOnlyJustResumed`.
