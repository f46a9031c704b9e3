# Messages for partitions that were down stopped all others

**Found by** a tester, on real processes. 84 of 84 messages between serving partitions had not arrived after 45 s.

**Cause.** A stream gave up its parcels only when its search began, and went on collecting them. 128 such streams took all of a loop's 32 MiB.

**Fix.** Once half of that room is taken, a stream whose target is silent or refuses takes no more, and gives up what it has at each try.

**Test.** `MessageProgressTest`.

**Cost.** Those parcels are read from the store again.
