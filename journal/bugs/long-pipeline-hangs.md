# A long pipeline and the gateway waited for each other

**Found by** a tester of the gateway, with redis-py at its defaults and no fault. A pipeline of 13 MB stopped after 9,000 of 30,000 writes, for ever. 6434e623 does the same.

**Cause.** A synchronous library writes its whole pipeline before it reads. The gateway stopped reading once the socket took no more replies.

**Fix.** `PipelineReader`. While a client takes no replies, the gateway goes on reading its commands, without starting them, into half of its room for commands. If that is full and the client takes no byte for 2 minutes, the rest is dropped, and the connection ends once the client has read the replies of what ran.
Holding the commands costs less than running them and holding their results, whose size is unknown.

**What failed first.** A second tester broke the first version twice. It reset a client that read slowly but steadily, losing the replies of 14,000 writes, because it judged by Netty's writability and waited only 20 s. And a connection that had found no room never asked again.
It now judges by when the kernel last sent data, ends without losing a reply, and looks for room every 0.1 s. That tester's eight pipelines then still split the room between them so that six could not end, so only one connection at a time read ahead.

A third tester broke those turns three ways. A deaf client that sent a PING now and then kept the turn for ever. One that paused for a second lost it, and the room was split after all. And the commands that ten
connections had already run filled the room, so that none read ahead or was ended. There are no turns now: the connection that holds the most may fill half of the room, and all others an eighth.
A command gives its room back once it has run, and any connection that has waited 2 minutes for room is ended.

**Cost.** Clients that read late can fill three quarters of that room, and other long pipelines then wait for them.

**Test.** `LongPipelineTest`. `severalAtOnceAreAnsweredInTurn` hangs if a connection does not look for room again. `severalThatBeginTogetherDoNotSplitTheRoom` at first passed with the room shared evenly,
so its pipelines are now longer, and it hangs then. The four later cases were each seen to hang without their fix.
