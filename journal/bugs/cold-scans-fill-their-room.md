# A test took a cold read's refusal for a fault

**Seen** once in CI, on busy cores: `RealThreadsTest` got `OVERLOADED` when its twelve partitions read all their rows after a restart.

**Cause.** Calls that wait for the disk share a room, which is 1 MiB with the smallest cache, and each counts for the blocks that it holds. Twelve reads of whole partitions can fill it. With `-Dwrites=6000` the failure came at the first try, and a print showed that very refusal. It is by design and clients repeat the call, but the manual counted only small calls.

**Fix.** The manual says so. A read's `Answer` is told of that one cause, and after the restart the test then repeats that read once, when it is alone. Any other refusal still fails it. Second readers found two earlier forms looser: one repeated every refusal among the writes, and one repeated this refusal without a bound. The second also asked for a check that the room is empty in the end. The test cannot see that count, so only a leak that refuses the lone read fails it.
