# A node that worked off messages gave its primaries away

**Found by** exploration and by `LaterCallsUnderOverloadTest`, on 6b261f5c2. Overloads whose calls send messages made 2 to 52 reconfigurations, where none is expected. They still settled in time.

**Cause.** Since e560624f1 a node that is never idle begins to shed even with a short queue. Timers and messages take all the time that callers leave, so a node with a backlog of them is never idle, though no caller waits.

**Fix.** Being never idle counts only if no timer or message has had a turn in the last second. Taking the rule out altogether also passed the three seeds that we tried, but `SaturationTest` needs it.

**Cost.** A node that is flat out and runs any timers or messages sheds only by its queue, as before that rule. That took up to 6 s.

**Tests.** `LaterCallsUnderOverloadTest`, and `OpenSeedsTest.anOverloadOfCallsThatSendMessagesMovesNoRole`.
