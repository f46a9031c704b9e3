# `recover` drops what two stand-ins have logged in turn

**Found by** the audit on 00cb3743, in `last_to_reboot` and in `last_rebooted_never_returns`. Six nodes reboot one after another, and the last one's disk is lost or stays away. The audit accepts `recover`, and expects no loss, since two disks acknowledged each write. Acknowledged writes were lost in both episodes. The dry run had warned of that for 14 partitions in the first.

The machine had several times more work than cores, so a copy outlasted the 0.4 s between two reboots. That is probably why no earlier run showed it. A large partition opens the same window on an idle machine.

**Cause.** The backups fail, and stand-in A logs from their end. A fails while it is filling, and stand-in B logs from A's end. With the primary gone, the history is in three pieces: a former's copy, A's log and B's log. `Inspection.standInAfter` adds one log to the copy, and only a member's. A is no member, and B's log does not touch the copy, so both are dropped. The story shows this. The real runs fit it, but their logs do not name each partition's stand-ins.

Exploration excuses any loss that a dry run has announced, so it cannot see this.

**Not fixed.** There are two ways.

- A recovery joins a chain of logs, those of formers too. It costs nothing until then, but the source must fetch from several nodes, and A's log must be kept as a copy is.
- While only one member is whole, a new stand-in starts at the earlier one's base. Then one log is always enough, but writes wait for that backlog.

**Test.** `StandInsInTurnTest`: one stand-in passes, and two are expected to fail.
