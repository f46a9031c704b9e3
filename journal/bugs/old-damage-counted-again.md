# Old damage cost a disk its id at a later boot

**Found by** the outside check on real processes (`checks/audit/run`, seed 204, memory store), as a breach of P4. No answer was wrong.

**Cause.** A bad tail beside other damage counts as a loss that cannot be traced, and the disk takes a new id. The node was copied anew, but the
damaged segment stayed in its log, and a recycled file always seemed to have a bad tail. So the next boot gave up the repaired copies too, just
as another node's disk was emptied, and 2 of 48 partitions had no copy left that counted.

**The kind.** Judging old bytes as if they were new evidence. Our first fix (`e2e9904`) forgave only damage from before a change of the disk's id.
Four ways were left in which a node lost all its copies needlessly, and `OldDamageTest` showed each:

| Case | Fix |
|---|---|
| A boot found damage and traced it. It was repaired, and a later boot also found a torn write. | Each manifest is followed by the places of the damage that the node has met. Only other damage counts. |
| The same, but a read found the damage. | The read adds its place, and stores a manifest. |
| A read found several bad batches in a row. After the repair, a boot still lost track there. | That manifest puts the scan on track again. |
| What a recycled file held before was taken for a bad tail, so on a busy node any damage at all cost the id. | In such a file, 8 bytes after each batch mark the log's end. A spare that still starts with its old first batch has no tail either. |

| Option | Outcome |
|---|---|
| Forgive all damage before the last boot | Not built: damage that came later can lie anywhere, and would no longer make a [damaged tail](damaged-tail-taken-for-torn.md) suspect. |
| Call a tail bad only if it starts like a batch | Not built: it misses a synced batch whose head was destroyed, which was caught before. |
| Store the places, and mark the end | Chosen. It takes log format 3. The mark rides on the batch's own write. |

**What is left.** An older build stored neither places nor marks, so the first boot after an upgrade judges as that build did. Beyond 256 places, the oldest
count as new again.

**Why exploration missed it.** It drew such cases, but could not object. The check of P4 asks for service only from a disk that was never damaged, so a node that had been
repaired counted for nothing for the rest of the run, and any alarm was excused from then on. The harm also needs the other copies lost, and damage is drawn on
fewer nodes than a partition has replicas.

Now a node that gives up its id fails the run if it has held a role in a boot since its disk was last damaged. That needs no second failure. A new ambush damages a
disk and then cuts that node's power several times. With both, of seeds 23,000,000 to 23,001,999:

| The `log` module of | Seeds that fail |
|---|---|
| `31f5165`, before any fix | 19, of which 5 did not draw that ambush |
| `3ab6632`, with the first fix | 12 |
| This fix | 0, and none in the next 1,000 |
