# The last node to fail became the only way back

**Found** by the audit. Nodes lost power 0.4 s apart and the last lost its disk: 36 of 48 partitions stayed unavailable,
with `min_copies = 2` too, although the others came back intact. In `LastDiskTest` all 13 runs of the two stories for it failed.
Those with the default also showed a write acknowledged on the one disk that was about to go.

**Cause.** The moment that no node could stand in, the managers gave the last member leave to go on alone. With
`min_copies = 2` they gave none, but it read on nobody's lease. Either way they had to forget that the heirs held every write.

**Kind of fault.** As in the [first rolling power loss](rolling-power-loss.md), the managers gave up a way to recover before they knew
that the next would last. Now one rule covers every case: a last member with neither a ready stand-in nor leave does not commit or
read, and the heirs stay current for as long. Leave comes 4 s after no node could be named, and only to a member that still answers.

We found one more of the kind by reading. The managers forgot formers beyond eight, oldest first. A failure that spreads adds one for
each stand-in, while the oldest may be the only ones with the state. They now keep 32. The stories on 16 nodes cover that.

## When to give leave

| Option | Outcome |
|---|---|
| At once | What we had, at `3ab6632`. With two of three nodes killed, the longest write wait was 0.29 to 0.31 s, and 0.78 to 0.80 s if they lost power. |
| After 4 s | Chosen. The same waits are 4.32 to 4.38 s and 4.83 to 4.90 s. |
| Later | Not built. After a blackout, the one node that returns may already have waited 5 s for witnesses, on top of the managers' election, and P4 allows 15 s. |

These are emulated runs of one partition at 50 requests a second, seeds 1 to 3. There is no wait after a planned stop, as R8 asks, nor
when the heirs are not current anyway. So a lasting cut, whose far end is tried again and again, costs the wait only once.

## Reads with `min_copies = 2`

| Option | Outcome |
|---|---|
| Record that the last member reads, and let an heir take over only once that node has registered a later boot or disk | Not built: a machine that never returns would still leave the partition unavailable beside intact copies. It also needs a new field on the wire and in the managers' notes. |
| A read lease from the managers | Not built: a second kind of lease, for a cluster with one live node. |
| Do not read | Chosen. Version 0.1.0 did read there. In exchange, a lone node is never needed afterwards. |

No format changed. Older nodes read without a stand-in, so nodes are upgraded before managers, as before.

**Why exploration missed it.** It drew rolling power losses, but the P4 checker copied the managers' excuse: it owed nothing
to a partition that had ever been without a stand-in. The faults were also always silent, so within 2.4 s the managers seldom
got as far as the last node. The checker now asks for service from any intact heir until a stand-in has served, or the last member
has waited and then gone on alone. The ambush also kills, aims the lost disk at the last node, and sometimes keeps that node away.
Of the 1,500 seeds from 22000000, 32 then failed before the fix and none after it.

**What remains.** A node that did get leave is needed until a stand-in is ready, even for a partition that it wrote nothing to.
