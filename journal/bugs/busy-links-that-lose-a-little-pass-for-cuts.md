# Busy links that lose a little passed for cuts

**Found by** seeds 940003239 (one copy beside a second machine) and 940017959 (P4) of `d25bd863`. Links lose 2% of their packets and add 20 ms, under writes of up to 2 MB or 250 requests a second.

**Cause.** Heartbeats waited for seconds behind entries, so live nodes complained of each other again and again. Complaints through 3 s counted as a lasting cut, and the partition went on alone.
Each complaint also made the last two nodes swap roles, and every new term added retried writes to the queue. Or it cost the only stand-in its place for 2 s.

**Fix.** Only a [survey](../surveys.md) makes a live machine absent. Where there is no third machine, the two swap only once a survey has missed, and a cut keeps a stand-in out only after three.
In eight runs of two such nodes after an outage of 10 s, the longest wait fell from 23 s to 16 s, the outage included.

Dropping no stand-in for a cut was not enough: the primary dropped it as overdue, and the cut's penalty then kept it out.

**What remains** is load beyond what the link carries. In seed 950006263 of `014d4fa8`, which has the same workload as the first, a stand-in received 2.9 MB in 8.3 s. That is 350 KB/s, where the clients offer about 750.
Such writes now wait, and stay on two machines. `OpenScenariosTest.largeWritesOnLossyLinksAreSavedInTime` is expected to fail.

Seed 61321814 of 6434e623 is of this kind too. Its links lose 2%, one partition takes 250 requests a second, and repeated power losses leave thousands of writes to be sent at once. Members are dropped as silent behind that queue. Its scenario still fails.

**Cost.** A primary that is cut from the only other machine, and from its clients, is replaced 2 s later.

**Tests.** `GoingAloneTest.aFullLinkThatLosesPacketsIsNoCut`, `CutNodesTest.aShortCutBetweenTheLastTwoMovesNoRole`, the two tests after it, and `OpenScenariosTest.aBusyClusterOnLossyLinksServesInTimeAfterLosingDisks`.

## The last test still fails one seed in 250

Four of 1,000 seeds broke P4, so a change of timing fails its 40 seeds about one time in seven. Each has a backlog from repeated restarts on the link of the last two nodes.
One only waited for that link. Two had a swap of roles on top, and one a takeover of 7 s and a stand-in that was dropped as overdue.
With the limit lowered to 11 s, 5 of 200 seeds failed. Letting a node's only link raise its patience made that 7, and also swapping only after two missed surveys left it at 7. Neither was kept.

## Its two causes

**A backlog of small writes passed for a cut.** Only the pieces of long frames showed that a link was congested. Behind 2 s of small frames, heartbeats went unanswered, and the stand-in was dropped with its share of the backlog. Now any entries that arrive while the heartbeats lag by a setback count too. `GoingAloneTest.neitherIsOneThatIsFullOfSmallWrites` shows it. A peer that pauses in such a backlog is complained of after 2.1 s.

**The rest is the link.** The scenario's outage lasts up to 30 s, in which 2.5 to 3.5 MB of writes pile up. In three traced runs, entries spent up to 6 s in the connection's queue, hardly any was sent twice, and about 200 KB arrived each second. That makes 12 to 17 s. The formula of Mathis gives real TCP 110 KB/s there.

With the limit lowered to 11 s, 14 of 200 seeds failed before. With the fix above and taking writes while a stand-in logs them, 12 did, and 11 if a congested link refused none. So those two were not kept.

Accepting a longer wait while the link is provably full was tried and taken back, since it excuses what the test is there to find. The test is strict, so a change of timing can still bring such a seed among its 40.
