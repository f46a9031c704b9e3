# Writes took effect behind ones that a closing gateway had refused

**Found by** a tester of the clients, with ioredis at its defaults. At SIGTERM, writes 750 to 8,275 on one key got an error and never ran, and all later ones succeeded. That was a regression from
[refusing long queues at a stop](gateway-stop-loses-replies.md). When the room for commands was full, one write on each key was missing in the same way, also in 6434e623.

**Cause.** The gateway answered some commands with an error, and dropped later ones unanswered. The library sent those again on a new connection, which knew of no failure.

**Fix.** Once a closing connection has dropped input, its replies end before the first failure, so the library begins again there. That also covers a call that times out while the connection closes.
If a call from there on was sent to the cluster, the connection is reset, since an orderly end says that the rest did not run. A full room and a deaf client no longer get an error for one command.
A stop, or too many failed keys, no longer drops commands at once behind a failure that was already told: they are refused until the client has no backlog.

**Not chosen.** Answering everything that still comes with an error. After a command that found no room, the stream cannot be parsed.

**Cost.** In the case of a reset, replies of commands that ran on other keys are lost. A client that overfills the room sees a closed connection, and the reason is only in the gateway's log.

**What is left.** A connection that has just been told of a failure, and then finds no room or breaks the protocol, is closed with its backlog, as it would be by a crash.

**Tests.** `PlannedStopTest.noFailureIsFollowedByACommandWithoutAReply` and the two after it; `SharedRoomTest.commandsThatStayHalfSentGiveWayToOthers`.

## A backlog that was still arriving

A second tester showed that one case was left: after an outage, on a 50 Mbit/s link, 4,160 writes took effect behind 5,840 failed ones. The gateway called the connection calm after 2 s and closed it,
though it was still refusing thousands of commands a second. A refusal now counts like a failure. The cost is that a client which keeps trying a closed key holds its connection for up to a minute.
`FailedKeysTest` failed before. The rest is in [a later entry](backlog-resent-behind-a-failure.md).

**Later.** [One rule](../gateway-settles.md) has replaced this fix, and ended what it left open.
