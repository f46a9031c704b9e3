# Large timers that were due together ended every node

**Found by** a tester, on real processes (`checks/bugs/store/large-timers-due-together-end-nodes`).

**How it showed.** 1,200 timers of 250 KB in 750 partitions fell due at one moment. With heaps of 160 MB all three nodes ran out of memory, and one did so again after a restart.

**Cause.** A listing was bounded in bytes for its partition, and partitions were started by count. The framework's own commands passed neither the node's admission nor the worker's bound on open results.

**Fix.** A listing takes room from `DueRoom`, a share of `Budget`, until its commands are committed. One that finds none is dropped, and read again once its size has been reserved. The room follows the rule of `Admission`, so partitions that cannot commit leave a part to the others. A partition with nothing under way may always have a listing of 1 KiB.

**Twins,** all found by reading.

| Path | Now |
|---|---|
| Listings of timers, parcels, backlogs, failed and put-off calls, and a job's failures | The worker refuses them while its open results are at their bound, as it did for calls and events. |
| Parcels being sent had a fixed 32 MiB, and a load reserved 64 KiB for what may be five times that. | The bound follows the heap, and a load that comes back to a full room is dropped. |
| An expiry removed 512 events however long their keys were, and was never refused for room. | It stops at 64 KiB of keys, and is screened like any write. |
| Arriving messages and the calls of `for-each` | Unchanged: they pass `Admission`. |

**Messages on real processes.** In a variant of the script, small timers each sent a message of 250 KB. It ended two nodes before the fix, and none in three runs after it. But the first two runs were slow: 85 s, and over 120 s with roles moving, on a very busy machine. A stream whose receipt took over 200 ms let its parcels go to make room, and then could not use the receipt. It now keeps their stamps, and the third run took 43 s. One run does not show that this was the whole cause, and the heap was still up to 83% full in the second.

**Not chosen.** To reserve the largest listing beforehand would let eight partitions with a slow call stop all timers. To share the callers' room would let either side keep the other out.

**Tests.** `DueTogetherTest#largeTimersStartOnlyAsOthersAreCommitted`, `#aLateReceiptCountsThoughItsMessageHasMadeRoom` and `LongKeysExpiryTest` fail without their fixes. The first two twins have no test of their own.

**Costs.** Large timers that are due together fire later, and may be read twice. Heaps under 512 MB keep fewer parcels in memory. Speed was not measured.
