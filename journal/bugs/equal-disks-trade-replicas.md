# Equal disks traded replicas without end

**Found by** a fleet of 18 machines whose disks were about 80% full. They made some 290 copies in four minutes, and did not stop.

**Cause.** With equal data, the disks were 70 to 83% full at one moment, each at another stage between two merges. A disk above 80% gave replicas to any that was 2 points emptier.

**Fix.** A receiver is judged by its recent peak, which fades over about a thousand reports. Equal disks have equal peaks, so nothing moves once each has been seen.
A wider margin was proposed too. It would have had to exceed the swing, and so would have left truly uneven disks 13 points apart.

**Test.** `SpacePlacementTest.equalDisksThatMergesSwellInTurnSoonMoveNothing`. Twelve swings made 869 copies. Now the first two make 31, and the rest none. A new leader has to learn the peaks again.
