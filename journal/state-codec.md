# The encoding of saved states

**Problem.** A heap service's state is saved and loaded again before a write is acknowledged. For the tutorial's `Ledger` with 100,000 accounts, which is 1 MB, that took up to 270 ms.
The encoder copied each map into a `TreeMap`, and the decoder filled another key by key. The encoding also lost the order of a linked map, which would now happen at every write.

**Floor.** A hand-written loop that writes the hash table unsorted and reads it straight into another. It is bound by cache misses, as keys and boxed values lie all over the heap.

## Speed

One save and load, in three alternating runs on three cores of a busy machine. They are leads: only the ratios mean much.

| Accounts | Before | Now | Floor | Times the floor, before and now |
|---|---|---|---|---|
| 100,000 random names | 164, 171, 189 ms | 73, 63, 40 ms | 27 to 40 ms | 4.4 to 4.9, and 1.5 to 1.8 |
| 100,000, `u0` and so on | 94, 84, 90 ms | 41, 44, 42 ms | 16 to 24 ms | 3.9 to 4.0, and 2.2 to 2.6 |
| 4,166 random names | 1.9, 1.9, 1.7 ms | 1.0, 0.8, 0.6 ms | 0.2 to 0.5 ms | 4.4 to 4.8, and 2.2 to 2.4 |
| One | 0.27, 0.26, 0.20 µs | 0.38, 0.29, 0.20 µs | 0.1 µs | about 2.4, and 2.9 |

What each change gained by itself, at 100,000 accounts:

| Change | Gain |
|---|---|
| The decoder builds its tree from a sorted run, in linear time | 15 ms became 5. Sets still add their keys singly. |
| The encoder sorts an array, and skips that for a tree or a linked map | With random names 90 ms became 47. With numbered ones it gained nothing, and at 208 accounts it lost. |
| Strings are sorted as numbers that hold five characters and a position | 47 ms became 37, and 1.0 ms became 0.4 at 4,166 accounts. Numbered names gained only at that size. |

The guess that the `TreeMap` was most of the cost was half right: it was the comparisons, whatever makes them. A profile now shows mostly the reads of keys, once to sort and once to write.
Writing a hash table unsorted would only move the sort, since `load` is promised sorted maps. Sorted bytes also stay as they are when a table grows.

**A radix sort lost** (4970b1d4). It wrote a table as it came, so that each object was visited once, sorted the keys' bytes, and moved the encoded entries. I expected three times.
One encoding, in ms of processor time, side by side on a busy machine:

| Keys | Kept | Radix | With keys and values in separate passes |
|---|---|---|---|
| 100,000 numbered | 22 | 20 | 19 |
| 100,000 random | 31 | 33 | 39 |
| 100,000 with long common beginnings | 73 | 46 | 50 |
| 400,000 numbered | 165 | 109 | 121 |
| 4,000 random | 0.4 | 0.8 | 0.9 |

The first visit to each key and boxed value is what misses the cache, and no order of work avoids it. The collector, which copies the live state, takes a further third of a save and load.

## Order

A linked set or map comes back linked. Any other comes back sorted, as released: a service may keep a tree, save `Map.copyOf` of it, and adopt what it is given.
One that saves a `LinkedHashMap` copy of its tree cannot be told from one that copies a linked map, which is far more common. It now gets a linked map, and must declare a `SortedMap`.
For decimals as keys, see [the bug](bugs/decimals-merge-after-a-load.md).

The kind is noted by padding the collection's count, which leaves the number as it is. A byte of its own would have needed a second form of every reader: the check of shapes, `export`, and released checkpoints.
