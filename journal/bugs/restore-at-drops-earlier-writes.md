# `restore --at` left out writes from long before its time

**Found by** a tester, on real processes. A key got a message just as its client repeated a write, and its partition was quiet afterwards. The restore exited with 0, and lacked 290 of 2,268 earlier writes.

**Cause.** A receipt names the target's commit index, which may be an entry that did not run. A cut ended at the last entry that ran, so the sender's settlement seemed to lack its delivery, and the sender was cut back before it.

**Fix.** A cut also covers the entries up to the first later write, and links are judged against that. Those entries are still not restored, since their times would age the request ids.

**Cost.** A restore with `--at` that an earlier release began must be given up and begun again, since its cuts may differ.

**Test.** `CommonCutTest.aTimeKeepsASettlementWhoseReceiptNamesAnEntryThatDidNotRun`.
