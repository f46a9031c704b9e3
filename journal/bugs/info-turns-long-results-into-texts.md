# INFO turned long results into texts

**Found by** a tester with a raw client, as a regression from [the fix for older ioredis](older-ioredis-rounds-long-results.md).

**Cause.** Every nameless client that opened with `INFO` was taken for ioredis.

**Fix.** Only `info` in lower case counts, as ioredis spells it.

**Left.** Another nameless client that sends the same bytes still gets texts. Undoing the earlier fix would be worse, since ioredis would round ids in silence.

**Tests.** `RepliesTest`, seen to fail, and `callers/info-turns-long-results-into-texts`.
