# 1.5 and 1.50 merged in a map that was loaded

**Found by** a tester of the fixes, on real processes.

**How it shows.** A service keeps a `HashMap<BigDecimal, Long>`, and its `load` adopts the map that it is given. It stores 1.5, is loaded, and stores 1.50, which overwrites the first. A `Codec` row that is decoded and added to does the same.

**Cause.** Maps arrive as a `TreeMap`, in the natural order unless they hold both keys already.

**Tried, and taken back.** A service with a `TreeMap` needs the keys merged where one with a `HashMap` needs them apart. So 81b42ac3 marked, in the saved state, each `HashMap` or `HashSet` of decimals, and loaded those in the order that keeps the keys apart.

A tester of the fixes then ran a service that keeps a `TreeMap`, saves a `LinkedHashMap` copy, and adopts the sorted map that it is given. It is right on 6434e623. With the mark, 20 of 20 sums were wrong after a copy, with no alarm. Its released data did not open either, since a second load marked the old checkpoint. That is worse than the bug, so the mark is gone. No release wrote it.

**Fix.** What is stored does not tell the two services apart: both can give a hash table that holds 1.5, and both adopt what they get. So both are refused, but only where they would differ.
A decoded plain `Set` or `Map` drops the call that looks up, adds or removes a key which compares equal to one that it holds and is not equal to it. It throws an `Error`, so the call's changes are undone and no `catch` of the service's hides it.
Nothing is refused where the kind is known: the type is declared as sorted, `save` returned a tree, or the table holds two such keys already. Rows keep their bytes, which services use as keys.

Arguments and results keep the natural order. The manual promises it, and they stand for no collection of the receiver's own.

**Tests.** `CodecTest`, `StateCodecTest`.
