# A client gave out an event that a forced switch had lost

**Found by** reading the code. No release had it.

**Cause.** A client keeps pushes for 300 ms, for readers that are a little behind. It kept them when it moved to a promoted standby. The first reader of a key asked the new cluster and heard that its cursor was lost. The next one was served from the old pushes.

**Fix.** The client forgets them as it moves. `ForcedPromotionEventsTest` fails without that. Its first version read only once, and passed.
