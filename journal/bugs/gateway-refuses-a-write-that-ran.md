# The gateway said REFUSED of a write that had taken effect

**Found by** a tester of the gateway, with ioredis at its defaults. A write with an id was applied, its reply was lost, and the library sent it again while the nodes were down.
The program was told "no effect", wrote again under a new id, and had the write twice.

**Cause.** The client's `REFUSED` speaks of one call's attempts. The gateway passed it on as a statement about the write, which a library may have sent before, to any gateway.

**Fix.** Every answer of "did not run" goes through `Replies.Failure.notRun`, which says `UNKNOWN` for a command that may have an id. That covers a time-out, a refusal by a node, a
command behind a failed one, a stop, a gateway with no room for the command, and a method that the gateway does not know while no manager answers.

**Cost.** A write with an id gets `UNKNOWN` also the first time that it is sent. Repeating it under the same id is right either way.

**Test.** `FailedCommandTest.aWriteWithAnIdIsNeverSaidToHaveHadNoEffect`, `NewVersionTest.withoutAManagerNothingIsLeftOutOrDenied`.
