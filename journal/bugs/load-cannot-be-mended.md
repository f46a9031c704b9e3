# A `load` that threw for one state put the data out of reach for good

**Found by** a tester of services, on real processes.

**How it showed.** A `load` threw at a balance of zero. After a restart every replica stopped. A jar that mended it changed nothing, and neither did `resume`.

**Cause.** A checkpoint was loaded only by the version that had saved it, and a new version is reached only through a running old one.

**Fix.** `resume` logs the primary's own version (`Note.Rescue`). A replica whose checkpoint fails to load then has that version load it and run the log. The logged digests still count, so a result that comes out differently stops the partition again, until a second `resume`.

**Not chosen.** Falling back unasked. A write that returns nothing, and that no sample has covered, may leave another state under the new code. And one start with a wrong jar could then decide.

**Cost.** One more kind of note.

**Tests.** `HeapMendingTest.anOperatorHasAMendedVersionLoadWhatItsOwnCannot` and `itIsStillHeldToWhatCallersHaveSeen`.
