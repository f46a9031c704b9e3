# An archive was ended by a write-off from before it began

**Found by** a tester of the operator's tools. Once a partition had gone on from rebooted disks without a written-off member, each later reboot of its members ended every archive.

**Cause.** The configuration keeps a write-off for as long as the node might return. A primary took any such record, with any doubted term after the archive's, for [a possible loss](archive-through-a-recovery.md).

**Fix.** A primary's answer lists the write-offs that it knows. Once the archive has reached that answer's commit point, it has all that those nodes acknowledged, and says so in its questions. A loss of what it has fetched still shows in its position.

**Not taken.** Deciding from the configuration alone. A term's opening can be recorded by a later term, so an old write-off looks like one that has just lost writes.

**The checker** had hidden it: any write-off excused a broken archive for the rest of the run. It now does so only until the archive has caught up in a later term.

**Cost.** A list in two messages, which is nearly always empty.

**Tests.** `ArchiveTest.aWriteOffFromBeforeItBeganDoesNotEndItAtALaterReboot` and `CheckersTest.aWriteOffExcusesTheEndOfAnArchiveOnlyUntilItHasCaughtUpInALaterTerm`.

**Since** the [one rule for witnesses](../one-rule-for-witnesses.md), a write-off loses nothing, and archives ignore it.
