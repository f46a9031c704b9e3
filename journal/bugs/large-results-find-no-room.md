# Pipelined writes with unexpectedly large results got `UNKNOWN`

**Found by** a test of the gateway's memory, which had stood marked.

**Cause.** A result that must wait for earlier replies needs room, and its size is known only once its write has run.

**Fix.** The gateway drops such a result, and gets it again under its id when its reply is due (`Client.fetchResult`). That copy is marked late, so it cannot run. Once half the room is taken, the gateway does not confirm its own ids until their replies are sent (`KeptResults`), so this holds for writes without ids too.

**What failed.** Keeping them without a bound. A tester's stalled reader held back the confirmation of every later call of its thread, which crowded other clients' ids out. All are now given up once they hold back 1 MiB.

**Left.** `UNKNOWN` still comes if the partition has forgotten the result, if the command is larger than the result, or if a result from before the room was scarce gives way to another connection's. So it helps with tens of MB, and not with more than the nodes keep: of 400 results of 300 KB, a tester still saw 257 get `UNKNOWN`, against 302 before.

**Cost.** A logged repeat for each such result, one at a time.

**Tests.** `SharedRoomTest`, whose stub now remembers results as a node does, and `callers/large-results-find-no-room`.
