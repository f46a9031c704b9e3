# More partitions

**Problem.** The number of partitions could never change, even through a restore.

A partition is a range of a hash, so with k times as many, each new one has a single parent. Any other ratio would have to merge two parents' request ids, feeds and marks, which have no common order. Keys' rows are simply filtered (`state.owners.Share`). The rest belongs to the partition as a whole:

| What | Options | Chosen |
|---|---|---|
| Request ids | They do not name their key. | Each child gets all. They are gone after one window. |
| Messages on their way | Draining them first cannot be done to a backup. New stamps would deliver again what the target had taken but the sender had not settled. | Each message keeps its stamp, and a parcel is cut where its target changes. Each mark is copied for all k children of its sender. |
| The feed | Filtering it was the first plan. A cursor names an event, so it would hold in one child, and be "not in this history" in the others. | Each child keeps the whole list, about 30 bytes an event, until it expires. Readers pass over events that are elsewhere. |
| Counts of failed calls, and backlogs | | Counted anew. |

Each child reads its parent's file, so a restore reads the backup k times. One pass would need k streams of steps that resume at different places.
