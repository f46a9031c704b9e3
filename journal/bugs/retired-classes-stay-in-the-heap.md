# Retired classes stayed in the heap

**Found by** giving a service a static table of a quarter of the heap, and [stopping](../stopped-calls.md) four calls. No release had it.

**Showed as** an exit of the node at the third stop: the new table's initialiser found no room.

**Cause.** A heap dump showed three holders of old classes.

| Holder | Kept | Now |
|---|---|---|
| A partition's instance, until its next call | A generation for each idle partition | It goes at the watchdog's next tick. |
| A worker's last call | One for each idle worker | The same |
| A variable of the method that runs the node | The first, for good | It is in a method that has returned. |

The alarm for a full heap replaces instances too. It saved the node in some runs, but it comes while the initialiser is already filling what is left.

**What is left.** The old classes describe the service until the new ones are ready, so two copies must fit.

**Test.** `upgrades/idle-partitions-keep-retired-classes`.
