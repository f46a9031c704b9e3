# Deleting a few large rows freed no space

**Found by** a tester, on real processes.

**How it showed.** Deleting 95% of the bytes left a store at 318 of 317 MB, and writes stayed refused.

**Cause.** A deletion was priced at the average row, so no merge fell due. Emptying a large row counted for nothing at all.

**Fix.** Ten seconds after a flush, an `Appraisal` takes the rows at 32 evenly spaced bytes of the partition's runs, and looks whether newer runs hide them. Looking up each deleted row's size instead would put reads into every flush.

**Tests.** `SpaceTest.soDoesThatOfAFewLargeRowsAmongManySmallOnes`, which fails without the fix.

**Cost.** Under steady writes, up to a tenth of one reading thread while the disk is short of space, and otherwise a hundredth.
