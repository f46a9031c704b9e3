# Replacing every manager and node stranded a standby and an archive

**Found by** a tester of the same fix for clients. The standby stopped following, a second `standby` said that all partitions follow, and `promote --force` then lacked 48 of 48 later writes. A running archive saved nothing more.

**Cause.** There were three.

- `Whereabouts` kept its first list of managers, and so did `Partitions`, which had a second way of finding routes.
- A standby's primary read the source's address only when it began. One that was stranded took no step, so it never noticed a new address.
- `standby` waited only until each partition had caught up at some time. So it also reported success for partitions that had stopped after the source's `recover`.

**Fix.** `ManagerSurvey` asks a node for its `Bearings` every 4 s, as a client does. That serves every user of `Whereabouts`, which `Partitions` now is too. A standby's nodes report new managers to their own, who keep the address in the `Role`. Its primaries and `promote` go by that, so it survives a restart and a `recover`. `standby` waits for the positions that the source had when it asked, and fails if partitions have forked or the source has handed over.

Storing the address in each partition was dropped. A delayed `Enlist` could have undone `restore --give-up` or `--accept-loss`.

**Cost.** One short connection and one look-up in 4 s for each command, and for each loop of a standby. A full copy that is under way starts again when the source gets a new manager. Below feature level 2 the new address does not survive a restart.

**Test.** `StayingInTouchTest`, `callers/replaced-machines-strand-a-standby` and `callers/replaced-machines-strand-an-archive`.
