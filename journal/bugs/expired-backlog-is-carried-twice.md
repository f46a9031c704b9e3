# A backlog whose ids had expired was carried twice

**Found by** `OpenScenariosTest.aBusyClusterOnLossyLinksServesInTimeAfterLosingDisks`, in about one seed of 120. Ids last 5 s there, links lose 2% and are the limit, and an outage leaves a backlog of 20 s. A write waited 17 s.

**Cause.** The client sent each waiting write under its old id. The primary logged and replicated it, body and all, only to answer `EXPIRED`. The client then paused, dated it afresh and sent it again. One partition's trace had over 200 such writes.

**Fix.** Once an id has expired, the client knows the window. A write that is half as old, and of which no attempt can have taken effect, is dated afresh before it is sent.

**Not fixed.** A backlog on a link that TCP cannot clear in 15 s still misses P4. One of 40 other seeds did afterwards, where four more crashes met full links, so no gain shows in that scenario's rate of failures.

**Test.** `BacklogTest.aBacklogWhoseIdsHaveExpiredIsNotSentTwice`.
