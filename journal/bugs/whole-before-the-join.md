# A stand-in said that it was whole before that was stored

Found by reading [the backfill](../backfill.md). No release had it, and no seed showed it.

A stand-in joins its shelved log to the new one in memory, and the next batch stores that. It could apply the missed entries and tell its primary that it was whole before the batch was synced. After a power loss just then, it would find its state shelved again while the managers counted it as complete. It would report damage and be taken for lost, though it had every entry.

A joined log now has no durable index until the join is synced, as after a reset, and a replica acknowledges nothing without one. That delays one ack by one sync. `ShelvedLogTest` guards it.
