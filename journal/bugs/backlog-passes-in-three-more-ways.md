# Three more ways for a write to pass a failed one

**Found by** a tester of [the last fixes](pipeline-goes-on-behind-a-failure.md), with ioredis on real processes. Those fixes caused them.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A connection's first pipeline had an oversize command between two writes on a key. The first write failed after 30 s, and the second was resent and applied. | Skipped commands did not count as pipelining, so the client passed for one that waits. | They count. | `FailedCommandTest.alsoWhenTheFailureTakesLongToCome` |
| Two keys failed 18 s apart. Writes that were made before the second failure were resent and applied behind it. | The 10 s for which a connection stays closed ran from the first failure. | They run from the latest. | `FailedKeysTest.theBacklogOfALaterFailureIsRefusedToo` |
| At SIGTERM, refusals were told and later commands dropped, on a connection that also had a write without an id. | Such a write's reply is never withheld, and replies go in order. | None | `PlannedStopTest.besideSuchAWriteNoFailureIsToldWhileCommandsBehindItAreDropped` is expected to fail |

**Why the third stays.** Withholding that reply was the earlier bug, in which an applied write looked as if it had not run. That needed no unusual setting, and this needs `--allow-writes-without-id` with a library that resends. Reading on, and refusing all that comes, might mend both, and was not tried.

**Cost.** In a long outage, a key is refused until 10 s after the last failure.

**Later.** [One rule](../gateway-settles.md) has replaced this fix, and ended what it left open.
