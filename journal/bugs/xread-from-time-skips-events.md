# A reader that started from TIME skipped events

**Found by** a tester, on real processes. With a gateway whose clock ran 1% fast, 65 of 100 events of later writes never came.

**Cause.** `TIME` was the median of old samples, carried forward on the gateway's clock. That is good enough to date an id, but a cursor must never be ahead. `$` after a slow look used the same clock.

**Fix.** `TimePoll` asks up to eight nodes, and takes the earliest answer. If none answers in 0.2 s, it takes off all the drift that is allowed. `TIME` takes off 25 ms more, for nodes that were not asked. `$` takes the earlier of the time counted forward to the command and the time counted back to it.

**Cost.** `TIME` takes a round trip, and a reader can get events from just before it.

**Tests.** `XreadTest.neitherTimeNorNowIsAheadOnAGatewayThatDrifts` and `callers/xread-from-time-skips-events`.
