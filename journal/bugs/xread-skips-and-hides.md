# XREAD skipped events, and hid an outage

**Found by** testers of events and of the gateway. In a failover, `XREAD ... $` skipped up to 111 of 144 later events. A gateway that was cut off said "nothing" for 45 s. With redis-py 8, the manual's example timed out.

**Cause.** `$` was fixed by the first read that succeeded, which waiting writes got ahead of. A loop's next command reused a look from before its pushes broke. And redis-py 8 gives a reply 5 s, and then repeats the command.

**Fix.** If the first read takes over 20 ms, `$` becomes the cluster's time at the command's arrival. A look ends when its pushes break. No server can tell a repeated `$` from a new one, so the gateway has `TIME`, from which the manual's loop starts, with a short `BLOCK`.

**Test.** `XreadTest`. `flows/xread-dollar-skips-events-after-a-failover` and `callers/xread-block-hides-an-outage` pass.
