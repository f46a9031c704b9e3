# A failed direct write may spoil earlier batches

**Suspected from** reading the code ([direct writes](../direct-io-assumptions.md)): a write repeats the synced batches in its first block.

**What a trial shows.** With that block zeroed or garbled, the next boot knows that it has lost synced entries: from the gap before the next segment if the
process went on, and from its proof if it was killed. The replica is then repaired from its peers.

After a power loss there is no proof, and a spoilt end does look torn, as does a last batch with several wrong bits. But such a member is doubted, so the partition
hears every other member before it goes on. A write is lost only if every disk that had it is harmed, which the promises allow. Nothing was changed.

**Tests.** `SpoiltBlockTest`, and `OldDiskTest.aDamagedLastWriteIsNotTakenForTheEndOfTheLog`.
