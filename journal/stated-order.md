# A write through the gateway states its order

**Problem.** The gateway inferred order from the dates in ids, the sender's clock error and one library's time-out ([late writes](late-writes.md)). A right run and a wrong one [send the same bytes](order-without-after.md), so it both missed swaps and refused right writes. Three marked tests showed that, after five rounds of mending.

| Option | Result |
|---|---|
| Mend the inference again | No rule can tell the two runs apart. Lettuce with 16 threads had 14 false refusals in 215,601 writes, and 2 of 43,048 were swapped all the same. |
| Delete it, and leave `AFTER` optional | Today's errors would become silent swaps. |
| Require `AFTER` only when a key has an open write on that connection | The error would come under load and not in the first test, and a write that its library has dropped is not open. |
| **Require it of every write with an id** | Chosen. The first test shows it, and `--allow-unordered-writes` serves programs that cannot change. |

The words may now stand at the end too, since most programs had their id there. Release 0.6 takes them only in front.

## What went

The gateway's `WriteOrder`, `IdRanks` and `KeyDates`, with their room of half a gateway's budget. The nodes' `Expiries`, `Closing` and `ClosedKeys`, which closed a key behind an expired write. The client's second sending of an expired write, and its renumbering of a chain.

## What stays, and why

- A write whose predecessor has expired is refused for good, and that is stored as its result (`NeverRun`). Both texts that 0.6 stored are still recognised.
- Stored closings are passed over, in the table of ids, in the log and in a standby's steps. They raised the horizon of ids a little, but replicas apply the primary's verdict and never judge again.
- `Condition` keeps its bytes. A gateway of 0.6 still gets its writes refused that it marks as late, and its chains still stop at an expiry. It no longer gets a key closed to its other connections, which is why the upgrade step comes before any server's.
- The flag that said "the rest of this chain is marked late" now says that a write's id cannot be dated anew. Nodes of 0.6 do the right thing with it: they let the chain go on behind its expiry.

## The checker

`OnceAndInOrder` excused a refusal whenever any earlier id of the key was older or had expired, which soon held for nearly every write. It now demands that a refused write names a predecessor, and that this was lost or is older than the window. Of its four libraries, two name predecessors, one says `AFTER NONE` and resends in order, and one has no ids.
