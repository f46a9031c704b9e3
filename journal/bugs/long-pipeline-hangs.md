# A long pipeline and the gateway waited for each other

**Found by** a tester of the gateway, with redis-py at its defaults and no fault. A pipeline of 13 MB stopped after 9,000 of 30,000 writes, for ever. 6434e623 does the same.

**Cause.** A synchronous library writes its whole pipeline before it reads. The gateway stopped reading once the socket took no more replies.

**Fix.** `ReadAhead`. While a client takes no replies, the gateway goes on reading its commands, without starting them, into half of its room for commands. If that is full and the client takes no reply for 20 s, the connection closes with a line in the log.
Holding the commands costs less than running them and holding their results, whose size is unknown.

**Cost.** Clients that read late can fill half of that room.

**Test.** `LongPipelineTest`.
