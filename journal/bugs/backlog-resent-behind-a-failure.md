# A library resent the rest of a pipeline behind its failed part

**Found by** testers of the gateway, with ioredis at its defaults. Shown again on real processes with 20,000 appends to one key while the nodes were down for 32 s.

| The client | Took effect behind failed writes, before | After |
|---|---|---|
| Pauses for 8 s at its first error | 14,222 | 0 |
| Has one command of 5 MB in the pipeline | 8,464 | 0 |
| Has one that finds no room | The run did not end | 0 |

**Cause.** The gateway closed a connection that had been told of a failure while its library still held commands: after 2 s of silence, after a minute, or at a command that it could not hold. The library sent them on a new connection, which knew of no failure.

**Fix.** Two changes of mechanism, since [each earlier fix](closing-leaves-a-gap.md) left a case.

- Time no longer closes a connection that gives ids, as every library that is known to resend must. The ids' dates tell backlog from new writes, and a connection is in order, so the first new write shows that the backlog has ended.
  The connection closes there (`FailedKeys.isPastBacklog`). A repeated id counts too, or a program that only retries would be shut out. Reads have no date, and run again once the connection is calm.
- A command that is too large or finds no room no longer breaks the stream. `CommandAssembler` counts it and those behind it, keeping no bytes. When all earlier ones are answered, the connection closes if none has failed. Otherwise each gets an error.

Another tester showed the same with a pipeline on a slow link whose later part went to other keys, and whose ids were dated 20 s ahead. So dates are corrected by the most that the connection's ids have been ahead.

**The twin.** Withholding a failure from a closing connection also applied after a protocol error, and its reset lost the replies of commands that had run. 6434e623 sent them. Nonsense comes from no library, so nothing is withheld then, and a command that is too large is skipped.

**Not chosen.** Never closing: a shared connection would lose the key for good. Never telling a failure: a write with an expired id would be resent without end. Opening the key at a new write: a slow loader that reads only at its end makes such writes too.

**Cost.** The write at which the connection closes gets no reply, and must be sent again under its id. A program whose ids are made long before it sends them finds the key closed until it repeats a failed write, or sends an id made after the failure.

**Still open.** A gateway that stops or is killed cannot wait for a paused client, and the next one knows of no failure. Nor can one keep a connection whose unread replies overfill its memory. `FailedCommandTest.aStopRefusesTheBacklogOfAClientThatHasPaused` is expected to fail.

A random load of a resending client on a real gateway, with pauses, expired ids, a small heap and commands that were too large, left no gap on 7,800 keys, of which 3,000 had a failure.

**Tests.** `FailedCommandTest`, from `commandsBehindAToldFailureAreRefusedEvenWithoutRoom` to `aProgramThatOnlyReadsOrRepeatsAfterAFailureIsNotShutOut`, and `FailedKeysTest`. An earlier attempt never freed its failed connections, so both check that too.

**Later.** [One rule](../gateway-settles.md) has replaced this fix, and ended what it left open.
