# The last two nodes neither connected nor went on alone behind a long delay

**Found by** a tester of the core, on real processes. With a round trip of 0.8 s or more between the last two nodes, one of them was restarted. Every key waited until the delay ended.

**Cause.** A link gave each dial 0.7 s, since a fresh one finds a healed network sooner. A [survey](../surveys.md) gives its greeting 3 s, and so found the machine within reach. It was neither usable nor absent.

**Fix.** A dial that has had its time goes on beside the next ones for 2.8 s more, and becomes the link if it is greeted first.

**Not chosen.** More patience for every dial would delay the end of each cut.

**Tried first.** Our first story passed, since starting a node there also mends its network.

**Test.** `GoingAloneTest.theOnlyOtherMachineRestartsBehindALongDelay`.
