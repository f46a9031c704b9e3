# Setting the wrong clock right did not free the timers

**Found by** a tester of the fixes to the cluster's time, on real processes. Two nodes started an hour apart, and following the alarm's advice changed nothing.

**Cause.** The mending step was left out as a jump. Only a node that had agreed took a jump towards its peers for right.

**Fix.** One that has not agreed does so too.

**Test.** `OneTimeTest`.

**Cost.** If the right clock is set to the wrong one, both are believed.
