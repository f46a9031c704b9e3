# Urgent copies stood idle on short paths that lose packets

**Found by** exploration, seed 202703030623: with `min_copies = 2`, three copies of 30 MB cross a link that loses 4%, with a round trip of 4 ms.

**Cause.** Lost packets shrink a copy's window to one piece. [An earlier fix](copies-delay-a-backlog-on-lossy-links.md) gave an urgent copy four, but only where a round trip takes 20 ms. On a shorter path the one credit under way is a lone segment, whose loss only TCP's time-out of 200 ms mends.

**Fix.** It also gets four once the kernel reports a lost credit on that path, which is asked each second. Four such copies move 7.9 MB/s, from 4.6.

We first gave every urgent copy four pieces. With six partitions and a lost node, the longest wait that P4 counts averages 10.7 s in 16 timings, none over 15 s. Before, it was at least 14.4 s, and 4 of 8 failed.

That was dropped, as each of dozens of small copies could then queue 128 KB ahead of live writes on a sound path too.

**The seed is still at the limit.** It failed with four pieces for all, and passes in the timing of a later build. With four pieces its copies moved 1.6 MB/s each, and needed 19 s. By [Mathis's formula](../slow-hardware.md#lost-packets), real TCP would need 14 s.

**Test.** `CopiesTest.urgentCopiesKeepAShortPathBusyThoughItLosesPackets`.
