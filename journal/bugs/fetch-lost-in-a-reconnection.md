# A takeover waited for a fetch that had died with its connection

Seed 10841812, a breach of P4.

A new primary asked a member for entries, and that member lost power. The primary forgot such a fetch only if a
later step found the member unfenced. Here the member restarted and dialled first, so it was detached and fenced
again between two steps, and the primary waited for ever.

**Kind of fault:** polling for a state that can pass between two looks. The detachment itself now ends the fetch.
