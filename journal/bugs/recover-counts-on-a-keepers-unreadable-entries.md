# `recover` counted on entries that a log keeper could not read

**Found by** a tester of the fixes to the logs. Release 0.7 has it too.

**How it showed.** The last node's disk was lost, and a sector of its keeper's log could not be read. `recover` reported success and `status` was silent, but no call was answered.

**Cause.** A takeover took each empty answer for a log that had changed, and asked the same node again for ever. So the partition had a live primary. And the keeper described its whole log to `recover`, unread entries included.

**Fix.** After ten empty answers in a row, a takeover tries other holders, and gives way if there is none. `status` then calls the partition unavailable. A node tells `recover` through which entry its log gives nothing, and that log extends only a copy that is past it.

**Cost.** A last field in `Holding`. If nothing has read the sector before the first `recover`, it takes a second one. After a read error that passes, the next takeover may come up to as late again as the error lasted.

**Tests.** `BadSectorTest.recoverKeepsWhatALogKeeperCanStillRead` and `leads/recover-counts-on-a-keepers-unreadable-entries`.
