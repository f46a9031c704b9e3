# A rebuild took a removed node back

**Found by** exploration with a regrouping every few seconds. No release had it.

**Cause.** A rebuild counts every node that the latest configuration of any number names. A removed node was the last to store a stream that had since ended, so nothing later replaced its word.

**Fix.** A node that has answered as removed counts only if a configuration that goes on names it.

**Test.** `RegroupingTest.aRemovedNodeThatStoresOnlyAParentStaysOutAfterARebuild`.
