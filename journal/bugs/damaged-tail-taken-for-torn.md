# A damaged last batch was taken for a torn write

**Found by** exploration, seeds 3002569 and 3040281: two in 100,000, kept as `damaged-tail-of-*.toml`. Acknowledged writes were lost.

**Cause.** A member synced a write and was killed 28 or 89 ms later, before a further batch proved the sync. Bits of its log were flipped. Recovery dropped the unreadable tail as
torn, and the member later led alone.

We first filed both under the loss that cannot be detected, and nearly widened the checker's excuse. But in both, recovery had found other damage on the same disk.

**The kind.** Giving a disk the benefit of the doubt after it has shown damage. A bad tail together with any other damage now counts as a loss that cannot be traced, so the node
rejoins with a new disk id.

**With no other damage** (seed 1046660) there is no such hint. Refusing every bad tail would make an ordinary power loss of a sole survivor an outage, against P4. A stamp in each
sector would tell a stale sector from a damaged one, at the price of a new format and another pass over every batch, and would still not give the write back. The checksum that is
already there can: CRC32C locates a single wrong bit. Recovery now puts such a bit right, if the sections' own checksums then agree, and writes the entries again.
`RecoveryTest` flips a bit in each byte of a last batch in turn.

**Wider damage on a lone member** was then reproduced: a write is answered, the power fails within the 100 ms before the seal, two of its bits flip, and the partition serves without it.
A primary that commits on one machine now waits until a later batch is synced too. So an answered write is never in the last batch, and damage to it shows as damage.

That costs a lone partition a second sync for each write, and others nothing. Under load the next batch is under way anyhow. Waiting after every bad tail was rejected again: a blackout
of a cluster with one replica would need `recover`.

**One bad sector** still took both the write and the batch behind it. Now only a batch that starts a block of 4 KB counts as the seal, and the batch before it is padded.
Leaving a gap would have needed no new record, but the end mark and the mending of a bit both look where the last batch ends.
The log pads ahead while seals are being asked for, so only the first of a run of lone writes costs more syncs, up to two. Each batch of such writes takes at least 4 KB of log. The effect on speed was not measured.

**Several bad sectors** that ran from a write through the log's end still looked torn. Any evidence in the tail can be spoilt with the tail, so each fix so far had only asked for
wider damage. The evidence now lies elsewhere: the second sync writes the disk's id and the log's mark to the file `seal`, and a log that ends before it counts as an untraced loss. The padding is gone.

| Option | Verdict |
|---|---|
| Two slots, written in turn | A spoilt newest slot looks like a torn one, and the older slot then hides the last write if its sectors were zeroed. |
| One slot, and wait only if the tail is bad too | A zeroed tail does not look bad. |
| Two copies a sector apart, in one write | Chosen. A cut write spoils at most one, so a file with no intact copy is certain damage, and waits whatever the tail looks like. |
| Make the file at every node's first boot | It would be there on a full disk, but every node would have one more file whose damage costs the disk its id. It is made at the first lone commit. |

What remains is a disk that takes back both the log's end and the seal. That is a rollback of the only disk.

**Test.** `LastDiskTest.norCanSeveral` and `aLoneNodeResumesUnaidedWheneverItLosesPower`, and `SealTest`.
