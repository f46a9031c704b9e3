# A takeover waited for ever on a hung disk

Seed 3081043, a breach of P4.

The only member restarted, found that its stand-in had a better log, and fetched the rest. The stand-in's disk
hung. A node notices that only when a sync is overdue, and this one had nothing to sync, so it kept
saying that it was well. The member could not drop it, as its own log was not known to be complete.

**Kind of fault:** waiting on a read that L5 does not watch, as in [a replay](hung-disk-during-replay.md). A
replica whose fetch takes over 250 ms now makes its log sync, once a second.
