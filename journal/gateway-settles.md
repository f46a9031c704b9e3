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

## How it was checked

`GatewayUnderFaultsTest` runs the pipelines in the emulator, between a whole cluster and clients that pause and resend as ioredis and redis-py do. Seeds 1 to 1,000 hold, and it finds three planted bugs.
It also found two real ones.

- A read in a chain ran, lost its answer and was told `REFUSED`, though the write behind it took effect. It now gets `UNKNOWN`.
- A closing that was forgotten held for all keys, but refused their old ids without closing those keys, so later writes passed: 5 seeds in 1,000. It now lifts the horizon of the ids.
  The first guess was that the checker was too strict. The seeds failed with a milder one too, and the strict one stayed.

On real processes, clients pipelined 20,000 appends through an outage of 35 s, a SIGTERM and a SIGKILL of the gateway. Every answer was right with ioredis and redis-py 7.4, and with
node-redis and redis-py 4.3, whose programs did the resending. ioredis itself failed the rest of a partly answered `pipeline()`. It still resends what was sent behind that pipeline, which then passes the failed part (`GatewayRestartTest`).
The gateway cannot prevent that. Nothing on the wire says where a pipeline ends, a cut can split even replies that are sent together, and the dropped write may never have reached it. The manual warns of it.

Refusing in both runs was weighed too. What the gateway sees is a write, a new connection, and a write with an older id, which is also every ordinary resend and every program's first command. Refusing that would end retries.
The caller is told that the dropped write failed, and each answer is right, so nothing saved is lost.

## Overload

`checks/bench/gateway/run` offers appends on 64 connections. Each closes at a time-out of 1 s and resends. The figures are leads: three nodes, the gateway and the load shared three cores of a busy machine,
and the peak varied from 29,000 to 52,000 writes/s. They give the goodput in percent of the peak, at twice and at ten times the peak.

| Gateway | Clients with 256 commands open | Clients that fill their sockets |
|---|---|---|
| 31de97cf | Not run | 6; 0 |
| Drops a closed connection's work, and shares 4,096 unanswered commands evenly | 75; 78 | 26; 25 |
| **The same, with a receive buffer of 64 KiB** | 88, 100, 100; 86, 87, 100 | 80, 69, 67, 40; 94, 44, 69, 53 |

Clients that fill their sockets miss the targets of 90 and 75. Their commands age in their own kernel, and the gateway does not know their time-out.
The next idea is to let a client state it, and to close a connection whose next id is already too old.

**Wrong guesses.** The first runs gave 30% or less whatever was changed: 16,384 open calls, then 4,096, then a count of unanswered commands. So the gain of each of those is not known.
That load's ids all had one identity, as those from `NEWID` do, and came out of order. A partition searches one identity's ids in a line (`ClientRecord.find`), which halved the nodes' rate. That is still so, and UUIDs avoid it.

**Chains for every service.** Once a heap service's writes on one key started together, their large results no longer fitted: 48 of 400 got `UNKNOWN`, even with a bound on each key.
Now a write joins a chain only while all its connection's open writes are likely to bring at most 8 MiB, judged by the latest result on each key. None got `UNKNOWN` in three runs.
