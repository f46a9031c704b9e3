# A timer fired 1 ms early

**Found by** exploration: seed 10400012187 of 7361702e, once in over 13,000.

**How it showed.** A node started with a clock that was an hour ahead, and the clock was then set right. Six seconds later the node lost its last peer, and fired a timer 1 ms before its time.

**Cause.** A wall clock shows whole milliseconds, so a reading is a range. After a step, `ClusterTime` took the nearest end of the new range, which after a step back is the upper one. The node agreed on a time that was 0.7 ms ahead. While it heard a peer, timers went by the lower ends of the readings. Alone, it went by that time.

**Twins.** The size of a jump could be taken as up to 1 ms too small, which put the corrected clock ahead. And a node that started from a peer whose clock had jumped took that peer's lead, which is cut to whole milliseconds, as exact. The first guess was that the seed showed the latter. It did not.

**Fix.** Whatever a reading leaves open makes the time late. A node takes the least value of its own clock, the largest size of a jump, and a range for a peer's lead that is 2 ms wider.

**Cost.** While most clocks have jumped, each further jump or restart can put the time back by a few milliseconds.

**Test.** `ClusterTimeTest` plays each of the three stories in every part of a millisecond. Each failed before.
