# A retried event was delivered after its erasure

**Found by** a tester of release 0.7. Its original had expired, an operator had it retried, and one of two services erased the key (`flows/erased-event-is-still-retried`).

**Cause.** Buffers were emptied only at a change among the key's events, and here only the set-aside row went. `--discard` after `--retry` had the same gap.

**Fix.** Any deletion among the groups' rows empties the buffers of the partition's retried keys, which are then read anew.

**Cost.** One more read for those keys.

**Test.** `ConsumerGroupsTest.aRetriedEventIsNotDeliveredOnceItsRowHasGone`.
