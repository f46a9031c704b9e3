# A returning node gave a drifting clock a second vote

**Found by** a tester of the fixes to the cluster's time, on real processes. One clock ran 8% fast while a node was down. At its return the time leapt ahead by 3.5 s.

**Cause.** A starting node set itself by the first running peer's clock, though the cluster's time had not followed that clock.

**Fix.** A heartbeat also says how far its clock is from the cluster's time, and a starting node takes the latter. Waiting for all peers would not help while one of them is down.

**Test.** `OneTimeTest`.

**Cost.** One more field in a heartbeat.
