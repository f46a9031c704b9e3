# `status` shows some waits for an operator like a failover (open)

**Found by** exploration, once each run ended by asking `status`: seeds 10400000317, 10400002386, 10400003476 and 10400004262 of 7361702e, among 6,000.

**How it showed.** By the checkers' own account the partition cannot go on without an operator. For 15 s `status` said only that it does not serve, or that replicas are missing.

**Not traced,** and no fix was tried. The new check may also be wrong about some of them.

**Test.** `OpenSeedsTest.statusNamesEveryWaitForAnOperator`, which is expected to fail.
