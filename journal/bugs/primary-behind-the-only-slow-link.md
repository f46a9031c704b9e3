# A primary kept its role behind the only slow link

**Found** earlier, and listed as a known issue. At 4 Mbit/s a write of 4 MB took 25 s.

**Cause.** All of that primary's connections are full alike, just as when every link is slow, and then a new term only adds to the queues. Idle links between the backups show nothing either way.

**Fix.** A node whose peer's entries have trickled in for 3 s, with the heartbeats as far behind, sends filler to a third machine: 64 KB, and then 1 to 3 MB. If each is answered within 94 ms, it complains of the peer (`NarrowPeer`). The usual rules for outvoting and for cuts do the rest.

**Tried first.** Filler of just the bytes that had arrived blamed a connection that others had starved on equal links. A whole megabyte at once blocked a prober whose own link was the narrow one.

**Cost.** A new message at feature level 2. Backups that are over 90 ms apart never pass the test, so there the primary stays.

**Test.** `SlowLinksTest.aPrimaryBehindTheOnlySlowLinkGivesWay`.
