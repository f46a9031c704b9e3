# A full stand-in keeps its roles (open)

**Found by** exploration: seed 6000017293. Its scenario fails in 6 of 10 runs, and in 3 of 6 on `b8c1dca1`.

**How it shows.** A node with a small disk and the memory store stands in for a paused one, and fills up before eight of its copies end. The paused node returns, but stays a learner there.
Three empty nodes join and are given nothing, so writes are refused for lack of space until the run ends, 35 s later. Nothing is lost.

**Cause.** Not traced to the end. We suppose that those eight copies keep the slots that moves off the full disk need.

Killing the full node ended the refusals at once, in one run.

**Test.** `OpenSeedsTest.aStandInWhoseDiskFillsGivesWayToNodesThatJoin`, expected to fail.
