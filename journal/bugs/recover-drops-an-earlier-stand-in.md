# `recover` drops what two stand-ins have logged in turn

**Found by** the audit on 00cb3743, in `last_to_reboot` and in `last_rebooted_never_returns`. Six nodes reboot one after another, and the last one's disk is lost or stays away. The audit accepts `recover`, and expects no loss, since two disks acknowledged each write. Acknowledged writes were lost in both episodes. The dry run had warned of that for 14 partitions in the first.

The machine had several times more work than cores, so a copy outlasted the 0.4 s between two reboots. That is probably why no earlier run showed it. A large partition opens the same window on an idle machine.

**Cause.** The backups fail, and stand-in A logs from their end. A fails while it is filling, and stand-in B logs from A's end. With the primary gone, the history is in three pieces: a former's copy, A's log and B's log. `Inspection.standInAfter` adds one log to the copy, and only a member's. A is no member, and B's log does not touch the copy, so both are dropped. The story shows this. The real runs fit it, but their logs do not name each partition's stand-ins.

Exploration excuses any loss that a dry run has announced, so it cannot see this.

No release had this. On 31de97cf the same story keeps every write with no operator, since a takeover follows a log back through any others that match it. The [rule for witnesses](../one-rule-for-witnesses.md) sent the case to `recover`, which did not.

**Fix.** The dry run follows the member's log back in the same way. The takeover then fetches the pieces as it always could. A new stand-in could instead start at the earlier one's base, but writes would wait for that backlog.

If the last stand-in's disk is lost too, every member's is. `recover` then goes on from the copy alone, and says so.

**Test.** `StandInsInTurnTest`, with one to four stand-ins.
