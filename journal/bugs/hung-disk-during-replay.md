# A primary whose disk hung during replay refused writes for ever

**Found by** exploration, seeds 2022476 and 2044963: two in 100,000. The first is kept as `hung-disk-during-replay.toml`.

**Cause.** A restarted primary had logged some writes and was waiting out the grace when its disk hung. It then committed, and began to read its log
back in order to apply it. That read never returned. Its oldest write was by then over 2 s old, so it refused new ones. With nothing to
sync, the log saw no stall, and the node kept its role while its heartbeats said that all was well.

**The kind.** Only writes were watched, so any wait on a read could hide a hung disk. Timing the reads would accuse a node that is merely loading a large checkpoint. Instead a
primary with committed entries that it has not applied makes the log sync once a second, and the existing limit on a sync decides.
