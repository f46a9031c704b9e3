# A test trusted one `System.gc()`

**Seen** once in CI: `WatchesTest.aClientKeepsNothingOfAFeedThatHasCaughtUpAndEnded` found its feed still there. The test is deterministic but for the collector, and had passed in two earlier runs.

**Cause,** by inference. The whole test took 28 ms, far less than a full collection of a heap that dozens of emulated clusters share. The parallel collector skips the request while a thread is in a critical native call, as zstd's are.

**Fix.** The test asks up to 20 times. No emulated time passes meanwhile, so a feed that the client keeps still fails it.
