# 1.5 and 1.50 merged in a map that was loaded

**Found by** a tester of the fixes, on real processes.

**How it shows.** A service keeps a `HashMap<BigDecimal, Long>`, and its `load` adopts the map that it is given. It stores 1.5, is loaded, and stores 1.50, which overwrites the first. A `Codec` row that is decoded and added to does the same.

**Cause.** Maps arrive as a `TreeMap`, in the natural order unless they hold both keys already.

**Fix.** A service with a `TreeMap` needs the keys merged where one with a `HashMap` needs them apart, so the saved state now says which it was. The count of such a map or set ends in a needless zero byte, which no digest sees, and it is loaded in the order that keeps them apart. Earlier checkpoints have no mark, and load as they did.

Only a `HashMap`, a `HashSet` or what was itself loaded so is marked. A view or `Map.copyOf` may be of a tree, whose released programs must keep their answers.

**Cost.** A service that keeps a `TreeMap` of decimals, saves it as a `HashMap`, and adopts what it is given now keeps 1.5 and 1.50 apart after a load.

**Still open.** What a `Codec` decodes has the natural order, as the manual says, and on every replica alike. A mark there would give equal values unequal bytes, which services use as keys.

**Tests.** `HeapValuesTest.aLoadedSetKeepsApartTheDecimalsThatTheSavedOneWould`, `andTakesThemForOneIfThatWould` and `soDoesEachLoadedMap`. `CodecTest.aDecodedSetKeepsApartTheDecimalsThatTheEncodedOneWould` is expected to fail.
