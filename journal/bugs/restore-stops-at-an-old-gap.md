# An archive named an end that lay within a gap

**Found by** a tester of the fix that dates an archive's end by the slower of two clocks.

**Showed as** a plain `restore` that lacked 300 of 300 writes from before the named end, with the archiving machine's clock 60 s ahead.

**Cause.** A gap's end goes by the faster clock. With an `Outbox`, a restore cannot stop within a gap, and went back to its start. The archiver did not know that rule.

**Fix.** Both use `GapTimes`. The end stays before a gap until it can pass it, which takes as long as the clocks differ.

**Tests.** `checks/bugs/restore/restore-stops-at-an-old-gap`. `GapTimesTest` covers only the rule.
