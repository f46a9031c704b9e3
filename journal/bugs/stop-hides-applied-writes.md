# A stopping gateway withheld the replies of applied writes

**Found by** a tester of the clients, with node-redis and a heap service. At SIGTERM a long queue on one key was refused, and writes behind it on other keys had run but got no reply.
The reset that should say so came right behind the last replies, and a busy Node.js process saw an orderly end, which says that they did not run.

**Cause.** A closing connection [is told of no failure](closing-leaves-a-gap.md), so that a library resends from there. That was done also for writes without an id, which nobody may resend.

**Fix.** A failure is withheld only if no write without an id, from there on, has run or may. Otherwise all replies are sent. Where one is withheld, the reset comes 2 s after the last reply, so that the client sees both.

**Not chosen.** Telling the failure on every connection: ioredis would again resend the rest behind it. A write with an id may still lose its reply in this way, and repeating it gets the result.

**Cost.** Such a connection ends 2 s later.

**Test.** `PlannedStopTest.aWriteWithoutAnIdNeverLosesItsReplyWithAFailure` and `thatResetLeavesTimeToReadTheRepliesBeforeIt`.

**Later.** [One rule](../gateway-settles.md) has replaced this fix, and ended what it left open.
