# 1.5 and 1.50 merged in a map that was loaded

**Found by** a tester of the fixes, on real processes.

**How it shows.** A service keeps a `HashMap<BigDecimal, Long>`, and its `load` adopts the map that it is given. It stores 1.5, is loaded, and stores 1.50, which overwrites the first. A `Codec` row that is decoded and added to does the same.

**Cause.** Maps arrive as a `TreeMap`, in the natural order unless they hold both keys already.

**Tried, and taken back.** A service with a `TreeMap` needs the keys merged where one with a `HashMap` needs them apart. So 81b42ac3 marked, in the saved state, each `HashMap` or `HashSet` of decimals, and loaded those in the order that keeps the keys apart.

A tester of the fixes then ran a service that keeps a `TreeMap`, saves a `LinkedHashMap` copy, and adopts the sorted map that it is given. It is right on 6434e623. With the mark, 20 of 20 sums were wrong after a copy, with no alarm. Its released data did not open either, since a second load marked the old checkpoint. That is worse than the bug, so the mark is gone. No release wrote it.

**Fixed for restarts and copies** by [looking at the fields](load-loses-an-order.md), which do tell the two services apart.

**Still open** for a change of version. What `save` returns does not tell them apart: both can give a hash table that holds 1.5, and both adopt what they get. Any one order is wrong for one of them, so the released order stays, and the manual says to copy the map. What a `Codec` decodes has the natural order too, on every replica alike. A mark there would give equal values unequal bytes, which services use as keys.

**Tests.** `HeapValuesTest.aTreeThatIsSavedAsAHashTableStillTakesEqualDecimalsForOne` failed with the mark. Expected to fail: `HeapValuesTest.alsoInANewVersion` and `CodecTest.aDecodedSetKeepsApartTheDecimalsThatTheEncodedOneWould`.
