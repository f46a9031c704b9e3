# A `load` that lost an order changed answers

**Found by** the audit. It was what [turning a queue back](load-reverses-a-queue.md) left open, with [decimals in a loaded map](decimals-merge-after-a-load.md).

**How it showed.** A `load` sorted a queue, or took a `LinkedHashMap` back as a `Map`. After two copies and a failover "2, 1" read "1, 2", with no alarm. A `HashSet` that `load` replaced by the set it was given took 1.50 for 1.5.

**Cause.** The saved state does not hold all that the fields do, and nothing tells whether an answer shows the rest.

**Fix.** Nobody need know. A checkpoint or copy also holds a `CollectionOrder`: the order within each collection that the fields lead to, its kind, and a digest of all fields. After `load`, the collections get those orders back, and a tree that stands where a linked or hashed table stood is replaced. If the fields then have the digest, the instance equals the one that was saved. If not, it is used as `load` made it.

| Option | Verdict |
|---|---|
| Stop a replica whose fields have another order | It would halt every service that uses a `LinkedHashMap` out of habit. |
| A walk with no bound | An earlier attempt hung a save, and was very slow where many objects share an array. `FieldWalk` takes four steps for each saved byte, charges for arrays and text, and runs no collection class of the service. |
| Restore without comparing all fields | A service that sorts in `load` and remembers that it has would search an unsorted list. |
| Give `load` a `LinkedHashMap` | The manual promises a sorted one. |

**Cost.** The heap block has format -4. Checkpoints and copies take more; samples and writes do not. Times are the best of four, in ms, on a busy machine.

| State | Save | Load and check | KB |
|---|---|---|---|
| A `HashMap` of 300,000 | 172, now 283 | 332, now 334 | 3,180, the same |
| 300,000 lists of three | 254, now 450 | 423, now 677 | 5,264, now 9,164 |
| The same, all sorted by `load` | 209, now 400 | 977, now 1,981 | the same |
| A queue of a million numbers | 22, now 189 | 53, now 71 | 2,991, now 5,975 |
| The same, loaded backwards | 17, now 197 | 276, now 331 | the same |
| 300,000 objects that share an array, so that the walk gives up | 8, now 341 | 18, now 31 | 891, the same |

**Left open then.** A new version gets no layout, since its `load` may sort on purpose and its code depend on that. Nor does an instance whose fields `load` does not make equal, as with a counter that is not saved, or that holds an object of the JDK whose fields are closed, such as a lock. A tree is not replaced inside a record, or if anything else refers to it.

**Tests.** `LayoutTest`, `HeapOrderTest.copiesWhoseLoadSortsAQueueDoNotAnswerFromIt`, `HeapValuesTest.aLoadedSetKeepsApartTheDecimalsThatTheSavedOneWould` and `soDoesEachLoadedMap`. Expected to fail: `HeapOrderTest.norDoesANewVersionWhoseLoadSortsIt` and `HeapValuesTest.alsoInANewVersion`.

**Ended** by [one write path](../one-write-path.md). A linked collection now keeps its order, and a `load` that sorts does so from the first write. `HeapOrderTest` compares the answers before and after each fault.
