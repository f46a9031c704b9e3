# A node whose store crawled kept its only partition

**Found by** seed 9900006239 of b67fd571. Each step of the primary's store took 300 ms, and writes waited 19 s beside two healthy backups.

**Cause.** No single stall reached the 4.5 s of a stopped store. The gauge of a node that is behind goes by the median run time and by the queue. The store ran so few writes that the median was forgotten between them, and the partition refused calls rather than queue them.

**Fix.** A store that keeps stalling for 250 ms, through 4 s, counts as holding writes up. The node is then set aside, unless its peers are as slow.

**Tried first.** Counting it only as behind, so that it would shed primaries. A relief never moves a partition that has most of the calls.

**Test.** `SlowWorkerTest.oneWhoseStoreCrawlsIsSetAsideThoughItRunsHardlyAnyWrite`. No real store was made to crawl.
