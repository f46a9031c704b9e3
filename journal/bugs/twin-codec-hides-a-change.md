# A second codec of the same shape hid a change to the first

**Found by** a tester of services. Two records both had the fields `from, to`. An upgrade swapped them in one, was accepted, and "ann pays bob" then read "bob pays ann".

**Cause.** The [check of codecs](upgrade-changes-what-rows-mean.md) knew only shapes, and asked whether any codec continued each old one. The unchanged twin did.

**Fix.** The schema has each codec's type name too. Two types that both versions know by name cannot stand for each other. A new name can stand for any old one, so a record may still be renamed, or keep its old shape under a new name.

**Not chosen.** Matching shapes one to one needs no names, but misses two records that exchange their shapes.

**Cost.** The list of codecs in a schema changed. No release has stored one.

**Test.** `MeaningTest.anotherCodecOfTheOldShapeDoesNotHideAChange`.
