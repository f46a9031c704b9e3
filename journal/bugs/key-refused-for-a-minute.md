# After an outage, a steady writer's key stayed refused for a minute

**Found by** a tester of the clients. The nodes were down for 33 s while node-redis wrote to one key five times a second. Its writes failed for a minute after the cluster was back.

**Cause.** Each refusal [put off the close](closing-leaves-a-gap.md), in case it was part of a backlog, up to the limit of a minute.

**Fix.** With ids, [their dates](backlog-resent-behind-a-failure.md) show the backlog, so the limit could fall: a write made 10 s after the failure ends the connection. Without ids it ends after 10 s if calls only trickle in. A library holds commands back only while its socket is full.

**Cost.** Writes that a program makes over 10 s after a failure take effect on its next connection. That was a minute.

**Still open.** Without ids, a busy writer looks like a backlog on a slow link, and order comes first. `FailedKeysTest.soDoesABusyOneWithoutIds` is expected to fail.

**Test.** `FailedKeysTest.aProgramThatKeepsMakingWritesGetsANewConnectionInTime` and `soDoesOneWithoutIds`.

**Later.** [One rule](../gateway-settles.md) has replaced this fix, and ended what it left open.
