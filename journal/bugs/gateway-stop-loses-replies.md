# At SIGTERM the gateway lost the replies of applied writes

**Found by** a tester of the gateway, with a loader that writes a long pipeline and reads at its end. Over half of 60,000 applied writes had no reply.

**Cause.** The gateway closed the socket one second after it had handed the last reply to the kernel. The loader's next command reached a closed socket, and the
kernel reset the connection and dropped the replies that it still held. `QUIT` and protocol errors ended the same way.

**Fix.** `Farewell` drops all input from the moment that a connection takes no more commands, so that a client can finish writing. It closes when the client does, or when the
client's kernel has acknowledged everything and the client has been silent for a second. Waiting for every client to close would have let one idle pool hold each stop for 35 s.

Two more holes in the same promise: a heap service's queue on one key could outlast the 35 s, which another tester showed with 557 unanswered writes that took effect. So what has not started after 3 s is refused. And a connection that is still owed
replies at the limit is reset, since an orderly end says that the rest had no effect.

**Cost.** A client that keeps writing holds the stop for up to 35 s. One that reads nothing for that long still loses replies, and sees a reset.

**Test.** `PlannedStopTest`.
