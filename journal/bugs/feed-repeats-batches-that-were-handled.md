# A feed repeated a batch for ever

**Found by** a tester of the fix for batches that were awaited through a stage.

**Showed as** 1 of 30 events and 359 repeats, in a reader that joined each batch and then polled its unfinished stages.

**Cause.** A look at an unfinished stage counted as having missed the batch.

**Fix.** A batch that the future itself has returned stays taken.

**Tests.** `HandoutTest` and `checks/bugs/callers/feed-repeats-batches-that-were-handled`.
