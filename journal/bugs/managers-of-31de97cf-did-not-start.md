# Managers of 31de97cf did not start, or forgot their doubts

**Found by** a new test on directories that 31de97cf wrote after two nodes had lost their disks.

**How it showed.** A manager stopped at its start with `6 items cannot fit in 3 bytes`.

**Cause.** The last part of the managers' commands gained a length in front, and their format stayed 3. An old command with notes could not be read. By reading, one without notes passed for empty, so its doubts, leaps and replaced disks were dropped in silence.

**Fix.** `Outcomes` reads both layouts. The first number is the length of the rest in one, and always less in the other.

**Not tried.** A log in which e2c9c0e7 went on after misreading such commands, and took no snapshot since, is now replayed with them.

**Test.** `ReleasedClusterTest.soDoesOneThatWasStoppedAfterAnOperatorsRepairs`.
