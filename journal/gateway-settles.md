# The gateway answers only what is settled

**Problem.** Three known faults gave wrong results. A library that resent and announced nothing applied writes twice. A library resent the rest of a pipeline behind its failed part, once the
gateway had stopped. And the same happened at SIGTERM beside a write without an id. Behind them stood a series of fixes that each left a case:
[1](bugs/pipeline-goes-on-behind-a-failure.md), [2](bugs/closing-leaves-a-gap.md), [3](bugs/backlog-resent-behind-a-failure.md), [4](bugs/backlog-passes-in-three-more-ways.md).
The gateway guessed which library it spoke to, and where a pipeline ended. It kept the memory of a failure in a connection, though a library's pipeline outlives connections.

## Ids

redis-py 4 sends exactly what `redis-cli COMMAND` does, so both are now refused without an id. `ID NONE` and `--allow-writes-without-id` are the sender's word that it never resends.
The option is off since most libraries do. Remembering equal commands is no substitute: an equal command may be a new write.

## Failures

A failure is told only if every later gateway would decide the same about the rest of the pipeline. Otherwise the replies end before it.

| Failure | What happens |
|---|---|
| A time-out, a stop, a refusal by a node or the client, a method of which no manager can tell | Not told. The connection closes, and the library begins again there. |
| Overload | Never becomes a failure: the gateway stops reading. |
| An expired id | Told, once the partition has stored that the key is closed to the ids made so far. |

A failed read counts too, since the write behind it may delete what it was to fetch. A connection whose writes all lack ids is told everything, as nothing comes again.
Its 2 s of refusals are a courtesy: what it sends later is dropped, so nothing depends on that time.

A connection with ids now ends in order even if an unanswered write has run. At a reset Lettuce fails a command instead of resending it, which would make the gap that this is to prevent.

**Cost.** A partition that stays down blocks a resending connection for good, where it used to cost 30 s a command. A program sees a closed connection, and the reason is only in the gateway's log.

### Expired ids

| Option | |
|---|---|
| Never tell it | ioredis would resend it without end, and block its connection. |
| Tell it as a verdict like `ERR`, which holds up nothing | Built first, and dropped. After a long outage a pipeline's head has expired and its tail has not, and the tail would pass the head. |
| Close the key on that connection | This is what failed before: the next connection knows nothing. |
| The client numbers its writes on each key | Exact and free of clocks, but no Redis library does it. |
| Close the key anew at each write that is refused for it | A steady sender always has writes under way, and each would refuse the next, for ever. |
| **The partition stores a time for the key, and refuses ids dated up to it** | Built: `Expiries`, `ClosedKeys`. The time is that of the expired write's entry, plus 1 s for the sender's clock. |

Writes with later ids run, even if their sender has not read the error. That cannot be helped: a program that has read it and goes on sends the same bytes as one that has not,
and refusing both would close the key for good. Nor can senders be told apart, since a UUID names none, so other senders' writes on that key fail for that second. Typed clients use no chains and are not affected.
A write with `ID NONE` has no date, and is not held up.

The closings could have been kept as the floors of made-up clients, with no new format. But a crowded table forgets a client after 2 s, and still takes ids of that age.

A chain goes on behind an expired write, so that each later one is refused by the partition. Closing the connection there instead would never end for redis-py, which resends its whole pipeline.

