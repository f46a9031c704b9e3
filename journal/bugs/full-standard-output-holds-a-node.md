# A full standard output held up a node

**Found by** reading the fix for the unread log, which covered only standard error.

**How it showed.** With standard output on a full pipe, a call that printed a line was dropped after 5 s. By the code, the line that says "is ready" also held the main thread,
which is the one that ends a node whose calls have taken its threads or its heap.

**Fix.** Standard output has a `LogPipe` of its own.

**Wrong guess.** We expected a removed node to stay up, but its loop ends the process itself.

**Test.** `HostTroubleTest.aFullStandardOutputHoldsUpNoCall`.
