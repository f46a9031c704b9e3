# A stream's waiting reads kept its loop busy for good

**Seen** on [48 real nodes](../where-the-time-goes.md) with streams. Within seconds of the full load, eight nodes fell silent with a full loop and idle workers, and stayed so with no load. Writes waited 88 s. No release has streams.

**Cause.** A read without a lease waits for a follower's next heartbeat, and `ReadRight` remembered only the last link that it had asked to call back. One partition has one oldest read, so that was enough.
A stream has one for each partition, and they wait for different followers. Each change of link added a callback, and each callback went through all the reads again.

**Fix.** It remembers every link that owes it a call.

**Test.** `StreamReadsTest`, where a heartbeat woke the reads several times.
