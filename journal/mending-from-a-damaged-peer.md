# A damaged primary is mended from a damaged peer

A full copy comes from one source, which must read all its rows. Replicas that were damaged in different rows therefore [made no whole one](bugs/two-damaged-copies-make-no-whole-one.md).

## The rule

A primary with no whole member lists the keys of its bad blocks, and asks the partition's other nodes for just those rows. It then rewrites the flawed run, and the runs under it, as one that has those rows in their place.

The peer's state may be shelved, and behind. It only needs every entry that the flawed run had: a row that has changed since is in a layer above, which hides the peer's. So each run records the entry through which it goes. The peer's last entry must belong to the primary's history, and the primary's files must reach that entry first.

| Option | Outcome |
|---|---|
| A copy with holes, which the receiver fills from its shelved state | Not built. It needs the same knowledge of runs, and an empty receiver has nothing to fill them with. |
| A layer of the peer's rows over the damage | Not built. A gap covers rows of one group, while a bad block may hold many groups. |
| Replacement blocks on the heap | Not built. One block of a small, new run can span most of a partition. |
| **Fetch the part into a file, and rewrite** | Chosen. The format of runs stays, and the primary then gives ordinary copies. |

## Limits and cost

Rows that no replica can read stay lost, and the partition then gives no copy. A [lost root](bugs/damaged-root-is-never-mended.md) makes a hole of its whole piece. Nothing is mended if over 256 blocks are bad, or if no one peer has all the holes. The rewrite needs room for those runs once more. `store-list` has a byte or two more for each run, which earlier releases pass over. Their runs count as reaching their state's position.
