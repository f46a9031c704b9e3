# 1.5 and 1.50 still merge in a map that was loaded

**Found by** a tester of the fixes, on real processes.

**How it shows.** A service keeps a `HashMap<BigDecimal, Long>`, and its `load` adopts the map that it is given. It stores 1.5, is loaded, and stores 1.50, which overwrites the first. A `Codec` row that is decoded and added to does the same.

**Cause.** Maps arrive as a `TreeMap`, in the natural order unless they hold both keys already.

**Not fixed.** A service with a `TreeMap` and one with a `HashMap` save the same bytes, and the first needs the keys merged where the second needs them apart. Always keeping them apart would change the answers of released programs of the first kind. Noting the kind in the bytes would give equal values unequal bytes, which services use as keys. The manual says to copy the map.

**Test.** `HeapValuesTest.aLoadedSetKeepsApartTheDecimalsThatTheSavedOneWould` is expected to fail.
